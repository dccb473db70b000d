# Expiries came late just after slow clocks were set right

**Found by** the audit, in campaign seed 11005715, at `6025e571` and at `eaf23333`.

**How it showed.** Two clocks of three had been slow by minutes. An order that came after all were right again filled 1 s after its expiry, on a venue that keeps no expiries.

**Cause.** `Expiries.Timetable` has one timer, which waits at most 5 s. It is set again only for an earlier expiry than the one that it was set for. One that was set by the slow time
runs its full 5 s, and every later expiry waits for it. In the seed, orders fell due from 9.6 s on, and the timer fired at 12.7 s.

**Fix.** Each new expiry sets the timer again if, by the time now, it would fire over 50 ms late. Orders that were entered while most clocks were wrong can still wait for the old timer, if no other comes.
It was not shown on real processes, and no tester has tried it.

**Test.** `ClockStepTest.anOrderExpiresInTimeAfterSlowClocksAreSetRight`. It was expected to fail before the fix.
