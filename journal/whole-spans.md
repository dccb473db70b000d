# Answering a span whole and for good

**The problem.** Statements and exports changed [after a raised retention](bugs/w4-statement-of-removed-orders.md), [at the cut-off](bugs/w6-statement-at-the-cut-off.md) and [when a name was freed](bugs/w9-bust-after-retirement.md). Each was derived from today's settings or one machine's clock. A span now lies between stored marks.

**The start.** Each archive stores the latest booking and the latest venue's date that it has removed, and a copy takes them along. They travel with every page of orders. One check at the start would not do: pages can come from different replicas, and removal goes on meanwhile. There are two times so that a venue's fast clock bars no statement.

The plan was to free a name only below the archive's mark. But that mark differs between replicas, and never moves on a shard that has only adjustments. So the ledger keeps a mark of its own for the positions that it drops.

Orders that were lost, or that 0.5.0 removed, left no time. Taking the time of the upgrade would refuse yesterday's statement. They are instead bounded by the next order that is kept, and only if there is none by the log's time of the upgrade or the loss.

**The end.** Waiting is not enough, since a new leader's time can be a little behind. The front has shard 0 commit `AdvanceClock`, and then each other shard once it has that desk. A leader dates nothing below the clock. Nor does it date anything before the last trade, so that the first booking after a cut-off records what was held at it. That second bound is dropped if it is over 10 s ahead, or a spell of wrong clocks would date all later trades.

Adjustments keep shard 0's date. Dating them on their own shards would be simpler, but a restored shard would then move them to another day.
