# `reconcile` reported false differences for a removed listing

**Found by** a reading of the code.

**How it showed.** The desk and the venue both held 8, and `reconcile` listed two differences and exited 1.

**Cause.** It looked the venue's symbol up among today's listings only.

**Fix.** A held symbol that no contract has is looked up among the removed listings that the shards record, by `GET /v1/admin/removed-listings`. One that was removed before they recorded any is looked up in the desk's export, whose rows name their contract and outcome.

At first only the export was used, so a position with no fill in the span still showed as two differences.

**Cost.** If the shards lack the symbol, the export is read twice, and the span must have a fill under it.

**Test.** `ReconcileTest.aPositionIsComparedAfterItsListingWasRemoved` and `soIsOneThatHasNoFillInTheSpan`. `HttpApiTest` reads a removed listing from real routers.
