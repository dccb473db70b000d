# A series' scheduled fee was forgotten at a reconnection

**Found by** a model-run tester of Kalshi, in 2 runs of 2 for each of two cases.

**How it showed.** Kalshi scheduled a doubled fee 22 s ahead. In one case the feed was away at that time. In the other it reconnected just afterwards, and a cached read gave the old fee. A buy then broke its limit, and the venue was quarantined. It takes a configured fee that is below the new one.

**Cause.** The schedule in `FeeChanges`, and what `MarketFees` has learnt from it, end with the connection. Kalshi lists only changes that are still to come, so the next feed never hears of this one. It starts with the fee in `RecentFees`, and then trusts its first read for five minutes.

**Still open.** A fix would keep the schedule, and what it has told, in `RecentFees`. It was not tried.

**Test.** `KalshiKnownIssuesTest.ScheduledFee`, with a control. Its marked case is the cached read. The other case has no test.
