# E9: an offer between ticks hid its venue, and deep levels were lost

**Found by** model-run testers, of prices and from our own docs.

**Cause.** `Offer` stopped at the first level at which no child could be priced, and none can be between ticks. `Ladder` dropped levels past 1,024, and a feed does not send them again.

**Fix.** A child reaches such a level from the next tick, if its limit allows that price. A ladder keeps every level.

**Cost.** A side can hold 9,999 levels, which is 80 KB.

**Tests.** `ListingTermsTest.anOfferBetweenTicksIsReachedFromTheNextTickAndHidesNothing`, and `BookUpdatesTest.aBookKeepsEveryLevelAndIgnoresItsKeyOnceDropped`.
