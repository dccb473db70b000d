# `reconcile` reported false differences for a removed listing

**Found by** a reading of the code.

**How it showed.** The desk and the venue both held 8, and `reconcile` listed two differences and exited 1.

**Cause.** It looked the venue's symbol up among today's listings only.

**Fix.** A held symbol that no contract has is looked up in the desk's export, whose rows name their contract and outcome.

**Cost.** The export is then read twice. A position with no fill in the span still shows as two differences. Shards know the removed symbols, but no call of the API gives them.

**Test.** `ReconcileTest.aPositionIsComparedAfterItsListingWasRemoved`.
