# A child left for Kalshi after its order's expiry

**Found by** the simulator, with seed 84000765 on `a0798add`.

**How it showed.** With no fault in force, the adapter held a child that takes for 135 ms. It filled 65 ms after its order's expiry.

**Cause.** A request waited in `RestPool` for up to 250 ms for a free connection, whatever its order's expiry. Kalshi keeps no expiry on a child that takes, so nothing stops it there.

**Fix.** The gateway tells the adapter for how much longer each child may leave, by the same rule that decides whether it may be written at all. `RestPool` drops a request that is still waiting then, and the child ends as rejected. A field in `VenueOrder` would have put a time that matters only once into every query and cancel.

**Cost.** None. A handshake or a slow network can still delay a request that has left.

**Test.** `KalshiRacesTest.ChildOfAShortLivedOrder`, with a control. A burst takes all 64 connections, so that the rest wait for a round trip.
