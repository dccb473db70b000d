# A pull missed an added shard, and said that no child was live

**Found by** a model-run tester who followed the runbook.

**How it showed.** A router was down while a shard was added, or was restored from before that. Its pull printed "No child is live at any venue" while 100 rested. It printed the same after missing a venue that was added while it was away.

**Cause.** The pull logged on only as the shards in that router's placement, and its sentence claimed more than it had covered.

**Fix.** It logs on as every shard that [the file allows](../the-file-bounds-the-shards.md), and a refused logon is a failure. The sentence names the venues and shards. A venue that the router's file lacks [still cannot be reached](../limits-with-no-fix.md).

**Cost.** One more logon and list at each venue for each unused shard.

**Tests.** `AddedShardTest.aPullReachesAShardThatItsRouterHasNeverHeardOf`, `AddedShardTest.noShardIsAddedUntilEveryRoutersFileHasRoomForIt` and `PullCommandTest`.
