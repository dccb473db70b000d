# An order on a slow FIX link passed a later cancel-all

**Found by** a model-run tester of 0.7.0, on real processes. [An earlier fix](steady-delay-passes-for-a-clock.md) left three cases open.

**How it showed.** Each of an engine's messages took 2 s. Its order filled after a cancel-all that was sent a second later.

**Cause.** The router estimated the engine's clock, and dated a message that seemed prompt by its arrival. It measured a round trip only if the clock seemed over 250 ms behind.

**Fix and cost.** [The clock is bounded by round trips](../fix-clock-by-round-trips.md), and a date begins at the lower bound.

**Tests.** `SlowLinkTest`: a delay of 200 ms, a clock that is ahead, an engine that has yet to answer, and a clock that jumps.
