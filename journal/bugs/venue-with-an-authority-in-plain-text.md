# A venue with an authority was dialled in plain text

**Found by** a reading of the code.

**How it showed.** A cluster with `tls: false` and the manual's entry for Kalshi gave that venue no TLS, so signed requests or a password would have crossed the network in the clear. And a cluster that was made without TLS could not add such a venue with it, since it had no router's certificate.

**Cause.** The cluster's `tls` came before the venue's `authority`.

**Fix.** A venue with an `authority` has TLS unless its own `tls` is false. A cluster with no certificates shows it none.

**Cost.** A venue that has an `authority`, and relied on the cluster's `tls: false`, needs its own.

**Test.** `RouterConfigTest.aVenueWithAnAuthorityGetsTlsThoughTheRoutersHaveNone`.
