# Paying for speed bought a slower venue

**Found by** a model-run tester of routing.

**How it showed.** A venue 30 ms away offered 0.50. One 200 ms away offered 0.52, and had had no child for 12 s. An order with `payForSpeed` paid $20 to go to the far one, and called the near one `too-slow`.

**Cause.** A venue with no round trip in the last 10 s was given one of 0, and so counted as the quickest.

**Fix.** A venue's likely trip has a least and a most. With no recent trip, they come from its last trip, the pages of its lists, and its logon. A venue is given up only if its least is slow beside another's most, and is paid for only if its most is not slow. One that is neither keeps its share, and gets no more.

A single estimate would not do. A logon can take several trips, and a page can be slow for its size, so either could make a near venue seem far.

**Cost.** An order does not pay for a venue whose lists are slow, until a child has timed it.

**Test.** `PayForSpeedTest.itPaysOnlyForAVenueThatIsKnownToBeQuicker` and `VenueTimingTest`.
