# A market that closed during a failover stopped the desk

**Found by** a model-run tester of the connectors.

**How it showed.** Kalshi cancelled the market's resting children. The new leader took that for a pull, and turned on the desk's kill switch.

**Cause.** It looked for the cause in one read of the market, which was cached.

**Fix.** The close also counts if the router's feed has heard it, or if the market's scheduled close has passed.

**If the feed missed the close.** A cancel that only a read shows is judged once it is 6 s old. Kalshi caches for 5 s. A first version waited only if the feed had been cut off, but a live stream can lose an event too. Holding its page would hold up every list after a break. So the list shows it as `cause-awaited`, which settles nothing, and queries about it are unclear meanwhile. The router's own cancels do not wait. It [puts off](cancel-skipped-for-an-awaited-cause.md) a new one for such a child: in a first version, its withdrawal after a silent feed passed for the cause.

**Cost.** A cancel by hand, or a pull's, in the last 6 s of a break in the account's stream is acted on up to 6 s later. Its child holds its size meanwhile.

**Test.** `KalshiFaultsTest.aCloseOnTheFeedExplainsACancelThoughReadsStillShowTheMarketOpen`, and the two tests after it.

**Since 0.7.0,** [a simpler rule](../kalshi-cancels.md) has replaced this fix and its tests.
