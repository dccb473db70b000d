# A quote for a closed contract got 200

**Found by** a model-run tester (the core, and the clients).

**How it showed.** Its order got 422.

**Cause.** A quote had its own list of checks.

**Fix.** It shares `Admission.check` with orders and amendments.

**Cost.** None.

**Test.** `DistanceCheckTest.aQuoteOfAClosedContractIsRefusedLikeItsOrder`.
