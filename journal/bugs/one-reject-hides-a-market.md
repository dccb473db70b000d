# One reject hid a market for ten minutes

**Found by** a reading of the code.

**How it showed.** A venue rejected a taker of 500 as invalid. For ten minutes it got no taker of up to 500 in that market, whatever its price.

**Cause.** The size is only a guess at what was wrong, and nothing tested it again.

**Fix.** That guess binds for 3 s, and twice as long after each repeat, up to ten minutes. Guesses at a tick or a resting size still last ten minutes, since to try those again would cost a child its place.

**Cost.** A venue with an unstated least size rejects a few more children.

**Test.** `ListingTermsTest.aTakersRefusedSizeHidesItsVenueForSecondsAndForLongerIfItIsRefusedAgain`.
