# A position that was carried over brought its past into the day

**Found by** a model-run tester, on real processes.

**How it showed.** 1,000 were carried over at their old cost of 0.90, with the market at 0.50. The trader was stopped with no trade. At a cost of 0.10, the gain hid a true loss.

**Cause.** An adjustment moved the profit, and not the opening.

**Fix.** The ledger adds an adjustment's value to the opening, and the leader values it again at the first current mark. An adjustment with `tradedAt` since the opening counts as a fill. See [the design](../loss-by-leaders.md).

**Cost.** A booked fill of an earlier day counts from its booking, since the mark of the day's start is not kept.

**Tests.** `LossLimitTest.aPositionThatIsCarriedOverCountsFromItsFirstMark`, `aBookedFillOfAnEarlierDayIsNoLossOfThisOne` and `RandomLossesTest`.
