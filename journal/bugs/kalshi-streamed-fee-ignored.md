# An event's new fee was unknown for five minutes

**Found by** a reading of the adapter against Kalshi's documentation.

**How it showed.** Kalshi announces an event's new fee on the stream. The router priced children with the old one until its next read, which can break a limit if the configured fee is too low.

**Cause.** The feed ignored `event_fee_update`.

**Fix.** It applies the fee at once, and no read undoes that within 15 s. The stream says nothing of a series' fee, so the feed reads Kalshi's schedule of such changes. It applies each at its time, and a higher multiplier a second sooner. A change with under 15 s of notice can still take five minutes to be seen, and the configured fee protects limits meanwhile.

**Cost.** One read in 15 s for each router.

**Test.** `KalshiFeedTest.anEventsNewFeeCountsAsSoonAsTheStreamTellsOfIt` and `aSeriesScheduledFeeCountsOnTimeAndAHigherOneJustBefore`.
