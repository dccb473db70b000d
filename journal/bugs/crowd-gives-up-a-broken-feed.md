# Orders gave up a broken feed for a venue that rejected them

**Found by** a model-run tester of routing.

**How it showed.** The cheaper venue's feed froze for 1.5 s, and the other venue rejected every child. Of 200 `ioc` orders, 3 to 8 ended with nothing.

**Cause.** A crowd stops waiting in time to use the other venue. An order that then had nothing to take waited on for a busy venue, but not for a broken feed.

**Fix.** It waits for that too.

**Cost.** Such an order ends up to 2 s later.

**Test.** `BrokenFeedTest.aCrowdGoesOnWaitingForTheFeedIfTheOtherVenueRejectsItsChildren`.
