# Restarts forget the loss on a shard that is away (open)

**Found by** a model-run reader of the limit on daily loss.

**How it shows.** A trader with a limit of $500 loses $300 on shard 1, which then loses its majority. Every other router restarts, one at a time. The trader loses $300 on shard 0, and no breach is found until shard 1 returns.
A router that has restarted also leaves out a gain on that shard, and so can find a breach that the whole sum would not show.

**Cause.** Routers keep each shard's last figures only in memory.

**Not tried.** Saving the figures in the desk when a shard stops answering. They would have to be cleared when it returns, and routers that disagree about which shard is away would undo each other's revisions.

**Meanwhile,** an operator can lower the limit, or kill the trader, while the shard is away.

**Test.** `LossLimitTest.aLossOnAShardThatIsAwayOutlastsARestartOfEveryRouter` is marked as expected to fail.
