# Two wrong stops for a second history

**Found by** a model-run tester of [the second round of that fix](two-histories-meet-too-late.md). Neither lost data.

| How it showed | Cause | Fix |
|---|---|---|
| One disk that had only missed a restore stopped the restored cluster, if its history had 256 placements. | Lineages that share no version counted as rivals if either was full. | Only if the later one is. An earlier one that is full plainly ended first. |
| A live router with no replica adopted one restored router's placement, and kept the live cluster stopped. | Only routers with a replica kept their own. | Every router that the restore does not list keeps it. |

**Tests.** `TwoHistoriesTest.oneAddedRouterThatMissedARestoreStopsNothing` and `LineageTest.noRouterThatARestoreLeftOutAdoptsItWhileAShardMayHaveGoneOn`.
