# A child left for Kalshi after its order's expiry

**Found by** the simulator, with seed 84000765 on `a0798add`.

**How it showed.** With no fault in force, the adapter held a child that takes for 135 ms. It filled 65 ms after its order's expiry.

**Cause.** A request waits in `RestPool` for up to 250 ms for a free connection, whatever its order's expiry. Kalshi keeps no expiry on a child that takes, so nothing stops it there.

**Still open.** The adapter would have to be told each child's deadline, and drop a request that is still waiting then. That was not tried.

**Test.** `KalshiKnownIssuesTest.ChildOfAShortLivedOrder`, with one marked case and a control. A burst takes all 64 connections, so that the rest wait for a round trip.
