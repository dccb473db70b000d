# An event's new fee was unknown for five minutes

**Found by** a reading of the adapter against Kalshi's documentation.

**How it showed.** Kalshi announces an event's new fee on the stream. The router priced children with the old one until its next read, which can break a limit if the configured fee is too low.

**Cause.** The feed ignored `event_fee_update`.

**Fix.** It applies the fee at once, and no read undoes that within 15 s. The stream says nothing of a series' fee, so there the configured fee still protects limits for up to five minutes.

**Cost.** None.

**Test.** `KalshiFeedTest.anEventsNewFeeCountsAsSoonAsTheStreamTellsOfIt`.
