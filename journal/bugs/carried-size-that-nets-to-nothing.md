# `reconcile` refused true positions if carried sizes netted to 0

**Found by** a model-run tester of the operator's tools.

**How it showed.** One trader carried 100 from alder, and another −100 from birch. It exited 1 when the venues stated just that.

**Cause.** `StatedPositions` took a sum of 0 to mean that nothing was carried. It also counted carried size that had been paid out.

**Fix.** A contract is compared by its total if any trader has carried size. Only the unpaid part counts.

**Cost.** It still exits 0 if both venues state 0. The positions would be the same had both traded on one venue, where that is true. `admin adjust --carried` gives the sizes their venues, and then each venue is compared.

**Test.** `ReconcileTest.carriedSizeThatNetsToNothingOrIsPaidOutIsATotalOfZero`.
