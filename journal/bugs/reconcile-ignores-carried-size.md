# `reconcile` ignored size that an upgrade had carried over

**Found by** a model-run tester of the operator's tools.

**How it showed.** The desk held a carried 100. It exited 0 when every venue stated that it held nothing, and 1 when alder stated the 100.

**Cause.** `StatedPositions` compared only each venue's part, and carried size has no venue.

**Fix.** A contract with carried size is compared by its total over the venues that state positions.

**Cost.** It differs until the record of the venue that holds that size is given too.

**Test.** `ReconcileTest.aStatedPositionMustCoverSizeThatAnUpgradeCarriedOver`.
