# A position whose cost was unknown was left out of the loss

**Found by** a model-run tester, on real processes.

**How it showed.** After a bust of an old fill, a trader lost $5,038 under a limit of $1,000.

**Cause.** The loss added realized and unrealized profit, which both need a cost.

**Fix.** Profit is cash plus size times mark. See [the design](../loss-by-leaders.md).

**Tests.** `LossLimitTest.aPositionWhoseCostIsUnknownCounts`.
