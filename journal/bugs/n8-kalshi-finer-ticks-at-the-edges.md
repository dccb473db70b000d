# Prices on Kalshi's finer ticks could not be used

**How it showed.** Many markets have steps of 0.001 near 0 and 1, and 0.01 between. A bid of 0.006 could not be taken at any limit, since the only price that reached it on a tick of 0.01 is 0.

**Cause.** A listing had one tick, so the adapter published one that is valid in every band.

**Fix.** A feed may publish a `PriceGrid` with a market's terms. The planner then works on the grid's finest tick, and skips the prices that the grid lacks. The grid is not stored: the ledger checks a child against the tick in its intent, as before.
To publish only the finest tick and round in the adapter was rejected, since a child would then rest at another price than the ledger holds.

**Cost.** A book's `tick` now shows the finest step, though the middle of the grid is coarser.

**Test.** `KalshiRulesTest.aBidBelowTheCoarsestTickIsTaken` and `aChildKeepsToTheTickOfItsBand`.
