# Figures that the FIX adapter could not read quarantined nothing

**Found by** a model-run tester of prices. A venue gave fills a size of -10, or a fee that overflowed. Most later orders still traded there, and paused.

**Cause.** The adapter closed the session as malformed, so [the router's check](impossible-fees-and-dates.md) never saw the answer. Each new logon let more children out.

**Fix.** `ReportedFigures` turns a fill's price, size or fee, or a cumulative size, that it cannot read into an impossible size. The router then treats it as any impossible figure, in reports, answers and the list of corrections.

**Left as it was.** Any other malformed field still closes the session. A bad size in a "not found", a reduction or a mass status was [fixed later](unreadable-size-closes-a-session.md).

**Test.** `DialectTest.figuresThatCannotBeReadReachTheRouterAsImpossibleOnes`.
