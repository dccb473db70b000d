# A newer order took the message that an older one waited for

**Found by** the campaign's seed 930417, at `524f0177b`, as `price-passed-over`.

**How it showed.** A buy of 77 waited for birch's message limit, and held 77 there. A newer buy of 809 got birch's next message, and the older order ended unfilled.

**Cause.** Nothing announces that a venue has a message again, so waiting orders are looked at every 2 ms. An order that was planned between two looks found the venue ready. It had to let older orders go first only if they wanted its size, and this one already held what it wanted. But a child for a deeper level trades the better levels first, whoever holds them.

**Fix.** Before an order takes from a venue, the older orders that wait for that venue's messages are served, in any contract of the shard, for as long as it has messages (`OldestFirst.giveUpMessages`).

**Cost.** Such an order is planned twice. When a venue comes back, one decision can serve as many waiting orders as its burst of messages allows, and at most 4,000. While nothing waits, each taking child costs one test of an empty map.

**Test.** `BusyVenueTest.theVenuesNextMessageGoesToTheOrderThatWaitsForItAndNotToOneThatHasJustCome` failed without the fix. The seed passes, by another history.
