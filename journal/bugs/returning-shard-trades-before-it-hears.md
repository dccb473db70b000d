# A shard that came back traded before it heard of a kill

**Found by** a model-run tester of the second round of fixes.

**How it showed.** Shard 1 was paused or down for a kill and a revocation, which got 504. Once back, it filled up to four orders for them in half a second, though routers that knew of both were in reach.

**Cause.** A leader served at once. The newer desk came only when links had been dialled again.

**Fix.** `Absence` notices when a replica has gone a second without a working leader, by the monotonic clock, so a pause counts too. The leader then holds its calls and sends no child until it has
what each other shard's leader has. If one does not answer, two seconds with the router's own copy of the desk are enough.

**Not built.** Waiting for every shard without a bound: one shard's outage would then keep any other from coming back. Asking at every election: a failover is too short for a front to have given up on the shard.
A shard that is cut off from all who know, and keeps its leader, goes on trading. The 504 names it, and a pull stops it.

**Cost.** With several shards, a round trip after an outage, or two seconds while another shard is down. Cancels wait with the rest.

**Tests.** `StopWithoutShard0Test.aShardThatWasPausedTradesNothingBeforeItHearsOfAKill` and `norDoesOneThatWasDown`, each for three ways to hear, and `DeskBehindTest`.
