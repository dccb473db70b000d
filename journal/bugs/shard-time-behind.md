# A child outlived its order by a link's delay, on a venue whose clock differs

**Found by** the [stricter audit](../stricter-audit.md), in one of 300 simulator seeds.

**How it showed.** A `deadline` venue filled a child half a millisecond after its order's expiry.

**Cause.** A shard's time comes from readings of other routers' clocks, so it is behind by a link's delay. The venue's clock then seemed that much further ahead, and the child's end moved with it.
The trip from the venue errs the other way, and usually hides this.

**Fix.** Where a venue's clock is over 100 ms off, `VenueExpiry` ends the child 50 ms sooner. A clock that agrees was never affected.

**Cost.** Children on such a venue end 50 ms early.

**Left as it was.** A venue's clock that is behind by under 100 ms gets no margin, since it cannot be told from the trip. A child there can be late by a link's delay, less that trip.

**Test.** `VenueExpiryTest.aShardWhoseTimeIsALinksDelayBehindGivesNoLateExpiry`.
