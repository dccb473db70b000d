# A slightly slow clock sent children after their expiry

**Found by** the audit, in simulator seed 73006451.

**How it showed.** One router was down, and the leader's clock was 99 ms slow. Two children left about 40 ms after their orders' expiry.

**Cause.** Clocks within 100 ms count as agreeing, and the slower then stood for the latest possible time too.

**Fix.** The faster one gives the latest possible time.

**Cost.** With a router down and a clock up to 100 ms fast, orders are withdrawn that much early, and may show `clocks-disagree` meanwhile.

**Test.** `WrongClockTest.aSlightlySlowClockSendsNoChildOfAnExpiredOrderOnceAnotherRouterIsDown`.
