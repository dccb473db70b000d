# A renewal issued certificates that clients refused

**Found by** a model-run tester of the operator's tools.

**How it showed.** A router gained a name outside its authority's domains. `init --renew` succeeded, and OpenSSL then refused the router at every address.

**Cause.** Nothing compared the hosts with the authority's name constraints.

**Fix.** A renewal refuses such a host by name, before it writes anything. A model-run tester of the fix found that it also refused names that nobody checks against the authority: those of a venue without TLS, and those in a router's own certificate. It now leaves such names out of what it issues.

**Cost.** None.

**Test.** `ClusterInitTest.aRenewalRefusesANameThatClientsWouldAndThenWritesNothing`.
