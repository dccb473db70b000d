# A lost shard shut every FIX port at once

**Found by** a model-run tester of leads.

**How it showed.** Shard 1 lost its majority. Ten live engines found no open port for over 3 s, and lost their leases on shard 0.

**Cause.** A router asked whether another was better off only if it had lost shard 0.

**Fix.** It now asks for any shard. Another says yes only if it lacks fewer of the same shards, so some router always keeps its port open.

**Cost.** A router that is cut off from a shard, and from every router that reaches it, keeps its sessions. They get a News, and must move by themselves.

**Test.** `SessionTest.aShardThatIsDownForAllShutsNoPortAndEverySessionIsToldOnceAndOfItsReturn` and `BetterRouterTest`. In the staged case all ten bids stayed.
