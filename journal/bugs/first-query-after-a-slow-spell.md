# A lost report was first asked about after 8 s

**Found by** the [stricter audit](../stricter-audit.md), in one of 31,733 orders of a simulated `sick-venue`.

**How it showed.** A child left just after its venue's slow spell, and its report was lost. Its order ended 4.8 s after its expiry.

**Cause.** A child that no trader waits for is first asked about after two usual round trips, and that wait is set when it is sent. The venue was quick again long before it ran out.

**Fix.** That wait is at most 2 s, unless the venue's status lags by more.

**Cost.** A venue whose round trip is over a second gets more queries.

**Test.** `QueryTimingTest.aSlowSpellPutsTheFirstQueryOffByNoMoreThanTwoSeconds`.
