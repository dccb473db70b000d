# An idle shard kept the only session from one that was trading

**Found by** a model-run tester of venues, in [the turns for news](u10-turns-at-too-few-sessions.md).

**How it showed.** Two shards had one session at the cheaper venue. A loan to the idle shard lasted 38 s in place of 6, and a third of the other's orders paid 10 cents more.

**Cause.** A shard counted as trading only if its present leader had sent a child there. A shard with no session often changes its leader, and the new one could send none.

**Fix.** A shard is also trading if an order has come for the venue while it had no session. The other shards remember that it was trading when its wait began.

**Cost.** A shard whose orders would have gone elsewhere anyway can take an idle shard's session.

**Test.** `FewSessionsTest.aShardThatTradesGetsItsSessionBackAfterOneTurnThoughItsLeaderChanges`.
