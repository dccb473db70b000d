# After a restart, stops triggered while Kalshi's markets were still being read

**Found by** a model-run tester.

**How it showed.** With 2,000 markets, Kalshi's books took 9 s to return. Five or six of ten stops sold at another venue's 0.30 while Kalshi bid 0.50.

**Cause.** A book was awaited for 2 s, however busy its feed was.

**Fix.** It is awaited for as long as its feed is live and has described some awaited book in the last 10 s. That also covers a feed that reconnects. In two restarts as above, no stop triggered.

**Cost.** Stops in contracts that Kalshi lists wait until it has been read.

**Test.** `OneMarketTest.aBookHoldsAStopBackWhileItsFeedIsStillDescribingOthers`.
