# A cancel by hand at Kalshi passed for an order group's

**Found by** a model-run tester of leases, once, with a cut, a frozen feed and reads that trailed by 5 s.

**How it showed.** The child ended as `fenced`, and its order was placed again.

**Cause.** There were two. A new session took reads for fresh until Kalshi had said how far they trail. So a young child that they lacked seemed lost, and its group was triggered for nothing. And a triggered group explained every cancel in it, even one from before the triggering.

**Fix.** A session asks for the lag while it logs on, and no query or list of fills is read before it is known. It notes when it triggers a group, which explains no cancel from over 250 ms earlier.

**A second tester** showed that a triggering which Kalshi had refused, and the deletion of a group that the cancel had just emptied, still passed for the cause. Only a triggering that Kalshi has confirmed now counts.

**Cost.** One more read at each logon. If the clock of Kalshi's engine trails its stream's by over 250 ms, a group's own cancels pass for a person's, which ends their orders.

**What was left.** Kalshi gives no time for a group that an earlier session triggered, so that still explained any cancel in it. Since 0.7.0 [no group explains a cancel](../kalshi-cancels.md), and `KalshiFaultsTest.norDoesItForTheNextLeader` passes.

**Test.** `KalshiFaultsTest.aNewSessionTakesNoChildForLostBeforeItKnowsHowFarReadsTrail` and `aGroupThatIsTriggeredLaterDoesNotExplainACancelByHand`, and `norDoesTheDeletionOfItsEmptyGroup`.
