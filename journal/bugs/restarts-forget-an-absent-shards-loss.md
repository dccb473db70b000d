# Restarts forgot the loss on a shard that was away

**Found by** a model-run reader of the limit on daily loss.

**How it shows.** A trader with a limit of $500 loses $300 on shard 1, which then loses its majority. Every other router restarts, one at a time. The trader loses $300 on shard 0, and no breach is found until shard 1 returns.
A router that has restarted also leaves out a gain on that shard, and so can find a breach that the whole sum would not show.

**Cause.** Routers kept each shard's last figures only in memory. So it was with the opening figures of a day that began while shard 0 was away. No release had this bug.

**Fix.** A shard that is away counts by the newest reading that any router has.
Each router writes its readings, and the counts that wait for shard 0, to a file whenever they change. A worker does that, and nothing waits for it.
The file alone would invent breaches, because a router that was down still has a loss that the trader has since made good. So readings are dated, and a router that cannot read a shard asks the others for a later reading before it judges.
A reading from before a count's start is ignored.

| Not chosen, and not built | Why |
|---|---|
| Saving the figures in the desk when a shard stops answering | That needs shard 0, which may be the one that is away. Nothing is saved if all routers die together. |
| Saving them in the desk every second | Each revision has every open order looked at again. |
| Reading a surviving replica without a majority | None may survive, and one that has restarted does not know what was committed. |
| Refusing limited traders while a shard is unknown | One shard's outage would stop them on all. |

**What cannot be known.** If every router that has the newest reading is down, an older one counts. The profits of a trader with no limit are read only once a day, so a first limit counts an absent shard from its return.

**Tests.** In `LossLimitTest`, those that end in `OutlastsARestartOfEveryRouter`, `OutlastsTheDeathOfAllRoutersAtOnce` and `OutlastsRestarts`, and `aRouterThatReturnsWithOldFiguresInventsNoBreach`.
