# A kill that only shard 0 had saved never reached a shard that came back

**Found by** a model-run tester of the fixes to the desk's controls.

**How it showed.** Shard 1 was down for a kill and a revocation. Then shard 0 went down, and shard 1 came back. It traded for the killed trader and the revoked key, though a router that knew of both was in reach.

**Cause.** Revisions came only from shard 0's replicas and from other shards' leaders.

**Fix.** Every router offers its own copy of the desk to those that have an older one.

**Cost.** With several shards, one more link between each pair of routers, each way.

**Tests.** `StopWithoutShard0Test.whatOnlyShard0SavedReachesAShardThatWasAwayThroughARouterThatLeadsNothing`.
