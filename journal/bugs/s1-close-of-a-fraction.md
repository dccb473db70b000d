# A close of a fraction killed every leader

**Found by** a model-run tester of routing.

**How it showed.** A trader held 10.5 on a listing of whole contracts, and closed. Each leader in turn exited with an `IndexOutOfBoundsException`, also after restarts.

**Cause.** `VenueCaps` did not round what is held to the listing's step, so it took the first leg of an empty split. Any throw on a shard's thread halted the process.

**Fix.** `ListingRules.tradable` rounds every size, and a close that is left with only such a fraction ends as `nothing-to-close`. A throw now [ends an order or a term](../failures-of-a-leader.md).

**Cost.** None was measured. The fraction stays until an operator adjusts it.

**Test.** `ClosingTest.aCloseLeavesTheFractionThatItsListingCannotTrade` and the test after it, `LeaderFailuresTest` and `FailedOrdersTest`.
