# A cached read hid a result that Kalshi had streamed

**Found by** a model-run tester of the venues' connectors.

**How it showed.** Eight seconds after five markets paid nothing, the desk's bids on another venue still bought four of them.

**Cause.** The feed ignored what a lifecycle event said, and read the market once. Kalshi caches such reads for seconds.

**Fix.** `MarketNews` lays recent events over the last read: a result, a close, a pause or new bands. They hold for 15 s, and a result until a read shows the market closed. The market is read again after 5 and 15 s. So is every market that was read in a connection's first 5 s, since an event may have fallen in the break. The simulated venue now caches its reads.

**Cost.** Two more reads of a market for each event, which share the routine polls.

**Test.** `KalshiCachedMarketsTest` and `KalshiFeedTest`.
