# `close` sold at any price by default

**Found by** a model-run tester who followed up leads.

**How it showed.** `close C0` sold 95 at 0.02 with the mark at 0.61, and exited 0.

**Cause.** With no limit on distance, or no price to measure from, the limit was 0 or 1.

**Fix.** It goes at most 10 cents past the best price where the position is held, and sends nothing if there is none. It then says what is left, and how to close that.

**Cost.** A script that relied on any price must give it.

**Test.** `PositionCommandsTest.aCloseWithNoPriceAndNoLimitOnDistanceStopsTenCentsPastItsOwnVenues`.
