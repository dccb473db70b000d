# Each new leader began the wait before a withdrawal again

**Found by** a review of [the fix that added the withdrawal](s10-children-rest-while-cancels-are-refused.md).

**How it showed.** After a power cut with one shard still down, a handover kept children resting for up to 20 s more, while no trader could cancel them.

**Cause.** The 20 s counted from the start of the leader's term.

**Fix.** They count from the start in the log. A new leader still gives the other shards 2.5 s to answer, or each failover during a long wait for a venue would withdraw everything.

**Cost.** None.

**Test.** `OneShardAwayTest.aHandoverDoesNotPutOffTheWithdrawal`, and `VenueAwayAtStartTest.aNewLeaderWithdrawsNothingWhileOnlyAVenueIsAwaited`.
