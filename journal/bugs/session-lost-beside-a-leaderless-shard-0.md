# Without shard 0, a session could still lose its way to cancel

**Found by** a model-run tester of the fix to [full sessions](full-session-without-shard-0.md), with two routers of five killed.

**How it showed.** An order on the healthy shard could not be cancelled, and bought 5,000. Once the session was logged out and no Logon could succeed. Once every cancel was refused as the 10,001st, with 20 requests unanswered.

**Cause.** The session asked whether most of shard 0's replicas were linked, which they are while a rebooted one waits for its peers. A Logon needs a leader.
And a cancel that went ahead of a stuck replacement kept its place in the line, and in the count, after its answer.

**Fix.** Sessions ask whether shard 0's leader is in reach. A request leaves every line when it has been answered, whether or not its turn had come (`RequestSequencer`).

**Cost.** If shard 0 has no leader just when sessions would be sent away for another shard, they stay until the next such time.

**Tests.** In `RequestOrderTest`: `aSessionThatFillsUpWhileShard0IsDownGoesOnOnTheOthersUntilItCanBeReplaced` and `cancelsThatWereAnsweredAheadOfAReplacementTakeUpNoRoom`.
`SessionTest.aSessionIsKeptWhileAnotherShardIsAwayAndShard0HasItsReplicasButNoLeader`.
