# Many breaches at once stopped the desk

**Found by** a model-run tester, on real processes.

**How it showed.** 1,800 traders passed their limit together. No order was taken for 30 s, and once a router ran out of memory.

**Cause.** Every router sent one change for each trader, all at once. Each became a revision and a stop, and each of those made a shard walk all traders, apply all waiting stops again and add a sweep. Breaches also counted towards the 500 stops that may wait for shard 0.

**Fix.** A check's breaches are one change of up to 499 rows, and a router has one on its way at a time. They share a sweep and an alert. Finding them in a revision costs only what changed, and a new stop is applied alone. They take none of the room for kills. See [the design](../loss-by-leaders.md).

**Cost.** Where more than five traders breach together, the alert names one and counts the rest.

**Tests.** `LossLimitTest.manyBreachesTakeFewRevisions` and `manyBreachesLeaveRoomForAKillWhileShard0IsAway`.
