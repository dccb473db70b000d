# No operator could sign in while one of two shards was down

**Found by** a model-run tester (the console).

**How it showed.** `/v1/me`, the history and revocations got 503, although another shard had a leader.

**Cause.** The check of a key asks every shard and needs one answer. A shard that was known to be down failed at once, so the last answer to arrive was the good one, and the handler for "all have answered, and one failed" ran before its own.

**Fix.** The answers are counted in one place. A router that has no desk gets it from any shard's leader.

**Cost.** None.

**Test.** `StaleDeskTest.theOnlyLeaderThatIsLeftConfirmsTheDesk` and `StopWithoutShard0Test.aRouterThatStartsWithAShardDownConfirmsKeys`.
