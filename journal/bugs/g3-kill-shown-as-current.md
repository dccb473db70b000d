# The console said that the desk was killed while it traded

**Found by** a model-run tester of the console.

**How it showed.** With a shard down, the banners said that the desk was killed and took no orders, while orders filled. With no leader, old switches were shown as current.

**Cause.** The kill banner kept its last text when its call failed, and had no heading to be dated by. One list of switches stood for every shard, and one shard without a leader was worded as all of them.

**Fix.** The banner says when the switches are not known, and when some shard has not confirmed them. The kill panel and the venues take each shard's switches from its own leader's report.
A kill that only some shards have is not repeated, and its dialog names them. A panel that was out of sight is stale until it has a new answer. With no router serving, the console prefers one that has some shard's leader.

**Cost.** The banner also appears when an answer takes over 1.5 s.

**Test.** `ShardDownTest`, with either shard down and with both.
