# Kalshi's feed claimed more than it had delivered

**Found by** a model-run tester of prices.

**How it showed.** For some milliseconds after the desk's bid had partly filled, the mark was 0.75 in place of 0.50. And after a feed had frozen on a still market, its books never came back, so a buy paid 0.50 for 0.40.

**Cause.** Kalshi does not say how far its stream has come. The adapter took the last change's lag for exact, so it could pass a change that was still on its way. Nothing timed a snapshot out.

**Fix.** Between changes, it allows for half as much lag again, and 10 ms. It closes the feed if no snapshot at all follows a subscription within about five seconds.

**Cost.** On a still market, claims on Kalshi's size lapse that much later. A lag that suddenly grows by more can still be passed.

**Test.** `KalshiFeedTest`.
