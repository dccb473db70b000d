# FIX sessions were logged out although no other could open

**Found by** a model-run tester of earlier fixes, with three routers of five paused.

**How it showed.** Shard 2 went down, and shard 0 four seconds later. The router logged its sessions out, no Logon could succeed, and an order on the healthy shard filled 5,000 for want of a cancel.

**Cause.** `Room` looked for shard 0 among the shards that had been away for the whole 10 s. One that is lost later never joins that list.

**Fix.** It asks whether shard 0 is out of reach at that moment.

**Cost.** If shard 0 is out of reach just then, a session stays until [another router says that it reaches it](sessions-deaf-to-shard-0.md).

**Test.** `SessionTest.theyAlsoStayIfAnotherShardWasLostFirst`.
