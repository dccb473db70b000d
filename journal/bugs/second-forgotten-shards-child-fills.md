# A second forgotten shard's child filled under the kill switch

**Found by** a model-run tester of restores, before the release.

**How it showed.** A restore forgot two added shards, and one router stayed dead, so neither could begin again. Only the first one's children were cancelled.

**Cause.** The search took shards in turn, and waited for the first for as long as that could not begin.

**Fix.** Once that wait has lasted 5 s, shard 0 cancels the children of every shard that has yet to begin. It then goes on to ask about the shards that it has not found yet.
Two messages misled in that state. The 503 now points to `admin placement`, and a pull with `rescue.key` is told to use an operator's key.

**Cost.** None while shards begin in time.

**Test.** `AddedShardTest.soIsTheChildOfTheShardAfterIt`.
