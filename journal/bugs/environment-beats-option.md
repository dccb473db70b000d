# `CROSSVENUE_URL` won over `--cluster`

**Found by** a model-run tester, by reading.

**How it showed.** With both, a command went to the environment's routers with the named cluster's key.

**Cause.** The variable was `--url`'s default, so it counted as given.

**Fix.** Options come before the environment.

**Cost.** A script that relied on the old order must pass `--url`.

**Test.** `ClusterOptionsTest`.
