# Children just after a loss was accepted

**Found by** a model-run checker, once, in the plan `move-archives`.

**How it showed.** A follower answered `vouch --accept-loss` with 202. An open order then sent two children, 134 and 151 ms later, and the desk stopped after 290 ms. The log was whole, they were within their order, and no submit got through.

**Cause.** The leader looks for an accepted loss every 250 ms, in `ArchiveCheck`.

**Fix.** The vouch is answered once the shard with the loss has logged it, and every shard has the desk's kill switch on (`LossStop`). It waits for 3 s at most, since a shard
may have no leader until a second vouch. A vouch that accepts no loss of finished orders is answered at once.

**Options.** Telling the leader at once would only shorten the time. Committing the kill first, and accepting the loss second, was the first plan. But an election can be waiting for
the very gap, so the kill could not commit. An operator who lifted that kill at once would also have seen the loss turn it on again.

**Test.** `FinishedOrdersTest.everyShardHasStoppedWhenAnAcceptedLossIsAnswered`. All four of its cases fail without the wait.
