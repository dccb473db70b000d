# Replacing machines lost the orders from before an accepted gap

**Found by** a model-run tester of the operator's tools.

**How it showed.** After `--accept-loss` for a gap in the archives, each router that was replaced came back without the 20 orders from before the gap. After all three they were gone, and a repeat traded again.

**Cause.** A copy began where the archive was whole, which is the gap's end, as if retention had removed what lay before it.

**Fix.** A copy begins at the oldest order that is kept, crosses the gap, and takes over where it ends. The holdings are copied first, since the source may have skipped older orders too.

The first fix crossed only a gap that was marked as accepted, and 0.3.0 marked it on one router alone. A second tester found that. A copy now crosses any gap. Marking those gaps from the ledger (`284941b8`) also worked, and was dropped as the larger of the two.

**Cost.** None.

**Test.** `ShardArchiveTest.theOrdersBeforeAnAcceptedGapOutliveEveryMachine`, and `OrderStoreContract.aCopyTakesTheOrdersBeforeAGapThatIsNotMarkedAsALoss`.
