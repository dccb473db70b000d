# A new leader gave an order its whole `workForMs` again

**Found by** the audit, in campaign seed 10008198 at `eaf02589`.

**How it showed.** An order with `workForMs: 1000` filled 1.3 s after its time.

**Cause.** Two clocks of three had been fast, and the shard's time was still 7 s ahead when the order came. Its leader then died. The next one found an order from the future, and took its age for 0.

**Fix.** The age is the distance from the order's date, either way, so such an order ends as `time-up`.

**What stays.** If most clocks were fast by less than the order's time, a new leader can still give it up to that much more. The promises assume a majority of right clocks.

**Cost.** After such a step back, an `ioc` order that a new leader inherits can end early.

**Test.** `TradersChoiceTest.aNewLeaderDoesNotBeginTheTimeAgainOfAnOrderThatFastClocksDated`.
