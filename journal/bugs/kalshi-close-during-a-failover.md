# A market that closed during a failover stopped the desk

**Found by** a model-run tester of the connectors.

**How it showed.** Kalshi cancelled the market's resting children. The new leader took that for a pull, and turned on the desk's kill switch.

**Cause.** It looked for the cause in one read of the market, which was cached.

**Fix.** The close also counts if the router's feed has heard it, or if the market's scheduled close has passed. If the feed was cut off too at an early close, the cached read is still believed. Waiting out the cache would hold up every list after a reconnection by 15 s, so that part is open.

**Cost.** None.

**Test.** `KalshiFaultsTest.aCloseOnTheFeedExplainsACancelThoughReadsStillShowTheMarketOpen`, and a marked test beside it.
