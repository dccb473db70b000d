# Orders waited for a stalled venue until no other could serve them

**Found by** a model-run tester of the record.

**How it showed.** The cheapest venue stalled, or its feed froze. Of 200 `ioc` orders, about half ended with nothing, although a venue of 100 messages a second had enough for all. One order of 1.5 s got nothing beside a venue 300 ms away.

**Cause.** Waiting for a better price brought this in. Each wait ended a fixed 500 ms before the order did, whatever the next best venue needed. An earlier fix had mended only the wait for a dropped session.

**Fix.** A wait for something that may never come (a silent venue, a logon, a broken feed, or room at a venue that refuses messages for its rate or has cancels queued) ends earlier (`Liquidity.othersCanWait`), by a round trip of the slowest venue that could take the order instead, plus one and a half
of its messages for each order that waits on the shard. Up to 250 ms of the trip come out of the old allowance. (Taking them off the crowd's time too left 17 of 200 short orders unfilled.) It is worked out at each look, so a growing crowd gives up sooner. Room under a configured limit is sure to come, and is waited for as before. At first so was room under any limit, and the tester's case of a venue that takes 5 a second still failed.
Giving every such wait half of the order's time was simpler, but fails for a larger crowd or a farther venue.

At first any venue that showed a price within the limit counted, before fees, so orders gave up for one that they could not use. A tester of the fix found that. It now takes a real offer.

**Cost.** An order can pay the next best price although the cheaper venue returns in time. The crowd is the whole shard's, so that errs towards filling. A venue that has never been timed counts as 50 ms away.

**Test.** `SickVenueTest.aCrowdStopsWaitingInTimeForTheOtherVenuesMessageLimit`, `noWaitIsGivenUpForAVenueWhoseFeePutsItPastTheLimit` and `FarVenueTest.anOrderStopsWaitingForABrokenFeedInTimeToReachAFarVenue`.
