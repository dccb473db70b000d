# A series' scheduled fee was forgotten at a reconnection

**Found by** a model-run tester of Kalshi, in 2 runs of 2 for each of two cases.

**How it showed.** Kalshi scheduled a doubled fee 22 s ahead. In one case the feed was away at that time. In the other it reconnected just afterwards, and a cached read gave the old fee. A buy then broke its limit, and the venue was quarantined. It takes a configured fee that is below the new one.

**Cause.** The schedule in `FeeChanges`, and what `MarketFees` had learnt from it, ended with the connection. Kalshi lists only changes that are still to come, so the next feed never hears of this one. It starts with the fee in `RecentFees`, and then trusts its first read for five minutes.

An event's scheduled fee was never read at all, and counted only once the stream told of it.

**Fix.** `RecentFees` keeps each reading and each change, and the fee at any time is computed from them. A change stands until a read that was asked for 15 s after it. Events' changes are read too. Series' changes are read with `show_historical`, so one that came with short notice, or before a restart, is found within 15 s. Events have no such list, so a connection reads them a second time after 15 s.

**Cost.** One more read every 15 s for each router, and that second reading. No reading helps with a change of which Kalshi gives under 15 s of notice, until the next list: only the configured fee covers that.

**Test.** `KalshiRacesTest.ScheduledFee`, and `KalshiFeedTest.aScheduledFeeCountsThoughTheFeedWasAwayAtItsTime` with the three tests after it.

## What the fix missed

A model-run tester found two more ways to miss a change that had 15 s of notice. Both take a read that fails or is slow.

- The lists were read every 15 s and a failed read was not repeated, so the change counted up to 15 s late. They are now read every 12 s, and a failure is repeated after 1, 2, 4 and 8 s.
- A feed that returned within five minutes showed its books with the old fees, although a change could have been announced and have begun meanwhile. Now, if the last list is over 15 s old, a series' fee waits for the next list and an event is read again.
  To forget every reading was rejected, since series are read one at a time, four a second. Events are read 50 at a time.

The tests are `KalshiFeedTest.aFeeWithFifteenSecondsOfNoticeCountsOnTimeThoughAReadFails` and the two after it. `pastChangesAreAskedForToo` checks `show_historical`.

Another tester found that a read which is never answered still made the change late. It is given up after 5 s and repeated a second later, which is 18 s after the last list.
The lists are now read every 8 s. To repeat a read that is merely slow was considered and not built, since lists could then come out of order. A hang and then a second failure can still make a change late.
`aFeeWithFifteenSecondsOfNoticeCountsOnTimeThoughAReadHangs` failed before that.
