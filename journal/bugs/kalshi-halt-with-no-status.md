# Kalshi stayed halted while its status could not be read

**Found by** a reading of the adapter against Kalshi's documentation.

**How it showed.** While the status answered 429 or 503, the end of a halt was missed, so the venue's prices were passed over. One reading of an exchange shard as inactive also paused its markets, though Kalshi says that this can mean only that it failed to ask that shard.

**Cause.** The last status that was read stood until the next.

**Fix.** Once the status has gone unanswered for 3 s, a new order in a book ends its exchange shard's pause. A shard other than 0 is paused by two readings in a row. The start of a halt shows in the rejects of children, as before.

**Cost.** The pause of one such shard is seen a poll later.

**Test.** `KalshiFeedTest.aNewOrderInABookEndsAHaltWhileTheStatusCannotBeRead` and `oneReadingOfAnotherExchangeShardAsInactiveIsNoPause`.
