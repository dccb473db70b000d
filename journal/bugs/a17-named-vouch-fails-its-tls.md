# The vouch that the status named failed its TLS

**Found by** a model-run tester of the operator's tools, on a router with the desk's own `certificate`.

**Cause.** The command always had `--ca` with the cluster's authority, which had not issued that certificate.

**Fix.** It has `--ca` only for a certificate from `init`. Otherwise the operator's usual trust applies.

**Test.** `OwnRouterTest`.
