# In Kalshi's weekly pause, a resting order ignored better offers

**How it showed.** For two hours each week Kalshi takes cancels but no orders. A bid that rested there did not move to another venue's offer within its limit.

**Cause.** The router leaves a child on a halted venue alone, since a halt usually refuses cancels. The adapter never read `exchange_active`, which tells the two kinds of pause apart.
It also took a status with no list of exchange shards for the whole venue's, though that speaks only for shard 0.

**Fix.** The router asks the order session whether a halted symbol takes cancels. A flag on the feed's halt would not have covered the pause of one exchange shard. A status with no list leaves the other shards as they were.

**Test.** `KalshiRulesTest.aBidMovesToAnotherVenuesOfferOnlyInAPauseThatTakesCancels` and `KalshiFeedTest.aStatusThatListsNoExchangeShardsSpeaksOnlyForTheFirst`.
