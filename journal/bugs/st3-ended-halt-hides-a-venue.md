# For 10 s after a halt, stops and slices ignored that venue

**Found by** a model-run tester, and a second one at Kalshi.

**How it showed.** After a halt of 1 s in which one child was rejected, a stop triggered on another venue's worse bid, or did not trigger for 8 s, and slices were not released. A reject from another of Kalshi's exchange shards did the same with no halt in the stop's market.

**Cause.** `refusesAsHalted` was made so that a halt would not flicker in health. It lasts 10 s and covers the whole venue, and decisions had come to read it.

**Fix.** The market goes by the feed's word alone. Elsewhere a refusal counts as a halt only if the feed has told of no halt's start or end for 15 s.

**Cost.** A halt that no feed announces leaves its frozen price in the market, where it can hold a stop back.

**Test.** `OneMarketTest`: `aVenueCountsAgain…`, `aHaltOfWhichOnlyARefusalTells…` and `slicesGoOn…`.
