# A leader that started on an empty market took any limit

**Found by** a model-run tester of the fixes to the desk's controls.

**How it showed.** The desk had traded at 0.50, the market emptied, and all routers restarted. With a limit on distance of 0.05, a bid of 0.98 was taken.

**Cause.** Last prices were only in memory, so an emptied market looked like one that had never been quoted, which must take a first order.

**Fix.** The leader logs the price that the check would use (`MarketMemory`): within a second of the first quote, and then every ten seconds if it has moved. The check falls back on it when the replica has seen nothing itself.
Logging only when a market empties was not built: a market can empty while the routers are down. Nor was logging only while a limit is set, since one can be set after the restart.

**Cost.** One small record for each contract in the ledger, and in the log every ten seconds for each that moved. Not timed by itself.

**Tests.** `EmptiedMarketTest`, and `DistanceCheckTest`'s `EMPTY_SINCE_THIS_ROUTER_STARTED` and `theLoggedPriceFollowsTheMarket`.
