# A quarantine did not spread while shard 0 was down

**Found by** a model-run tester, from a limit that the journal admitted.

**How it showed.** A venue broke a limit on shard 1. Ten seconds later it filled shard 2's bids at 0.65 net, with limits of 0.47.

**Cause.** A shard asked only shard 0 to turn the switch on. The stop for lost history did the same.

**Fix.** After 250 ms, `OwnKill` has the shard take a `DeskStop`, which the fronts pass on as they do an operator's. It is dated when the trouble was found, so a later lift stands.

**Cost.** The desk's history may show the switch turned on twice.

**Test.** `StopWithoutShard0Test.aQuarantineReachesEveryShardThatHasALeaderAndOneLiftEndsIt` and the test after it.
