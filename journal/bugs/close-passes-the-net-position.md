# A close took a flat trader short

**Found by** a model-run tester (ST1), on real processes and with no fault.

**How it showed.** A trader bought 100, which went to alder, and set a closing stop. An ordinary sale of 100 went to birch. The position was 0, but the stop then sold 100 on alder.
A resting close, a customer's stop and a trader who was past the loss limit did the same.

**Cause.** `Closable` capped a close by each venue's part, and nothing capped it by the net position. The audit and the outside check judged it in the same way, so no run could show it.

**Fix.** [The net position caps a close too](../closes-and-the-net-position.md), in the ledger and in the planner. `close` and the console name a venue when they close opposite parts.

**Tests.** `ClosingTest.aCloseStopsAtTheNetPosition` and the four after it, and `StopsTest.aClosingOneOpensNoShortOnceThePositionIsSoldElsewhere`.
The audit's `closed-past-zero` now judges the net position (`PositionCheckTest.onlyAnImmediateCloseForOneVenueMayPassTheNetPosition`).
