# One slow clock gave an inherited order more time

**Found by** the audit, in campaign seed 11000110 at `6025e571`.

**How it showed.** An order with `workForMs: 1500` sent children after its time, which filled up to 0.3 s late.

**Cause.** A majority had restarted, and one clock was 879 ms slow, so the time was known only to lie between two readings. Expiry goes by the later one.
But the new leader took the order's age from the earlier one, and so gave it 879 ms more.

**Fix.** An inherited `ioc` order's age is the greatest that the two readings allow. An order that the leader took itself is timed as before, by its steady clock.

**What stays.** An order that was dated by most clocks while they were fast [can still get more time](time-to-work-begun-again.md).

**Cost.** While the time is in such doubt, one fast clock ends an inherited `ioc` order early.

**Test.** `TradersChoiceTest.oneSlowClockAfterARestartDoesNotGiveAnOrderMoreTime`. The seed passes with the fix, and the order ends with no late fill. It was not shown on real processes.
