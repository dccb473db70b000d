# Expiries come late just after slow clocks are set right

**Found by** the audit, in campaign seed 11005715, at `6025e571` and at `eaf23333`. It is open.

**How it showed.** Two clocks of three had been slow by minutes. An order that came after all were right again filled 1 s after its expiry, on a venue that keeps no expiries.

**Cause.** `Expiries.Timetable` has one timer, which waits at most 5 s. It is set again only for an earlier expiry than the one that it was set for. One that was set by the slow time
runs its full 5 s, and every later expiry waits for it. In the seed, orders fell due from 9.6 s on, and the timer fired at 12.7 s.

**No fix was tried.** It was found too late before the release to check one. The timer should be set again when the shard's time steps forward, or wait far less than 5 s.

**Test.** `ClockStepTest.anOrderExpiresInTimeAfterSlowClocksAreSetRight`, expected to fail.
