# A shard that returned late brought the night into the day

**Found by** a model-run tester who read the code, and then staged it on real processes.

**How it showed.** All routers were down as the day began, and one shard returned 15 s after the others. A fall from before the day stopped a trader.

**Cause.** Routers opened a day with a shard's last reading, however old. [The first fix](night-counted-in-a-new-day.md) still did so for a shard that was away alone, and for feeds that came over 10 s late.

**Fix.** Each shard opens its own day. If it does so over 5 s late, each position counts from its contract's first sure price, whenever that comes. See [the design](../loss-by-leaders.md).

**Cost.** What a shard loses between a day's start and its return counts in no day. Nobody can tell it from what it lost before that start.

**Tests.** `LossLimitTest.aNightWithAllRoutersDownIsNoPartOfTheNewDay`, `norIsItIfTheFeedsComeLate` and `aShardThatIsAwayAsADayBeginsCountsFromItsReturn`.
