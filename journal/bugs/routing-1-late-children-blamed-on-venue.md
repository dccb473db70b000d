# A `deadline` venue that slowed lost its order just as its delay was learned

**Found by** a model-run tester of the routing fixes. The cheapest venue went from 3 to 150 ms. A `gtc` order had three children refused as too late, and then paid $710.00 elsewhere for $517.50.

**Cause.** Learning a new delay takes three slow trips. Three refusals also made the venue suspect for that order, although the router had chosen the deadlines.

**Fix.** An order's first three children in a row that are refused or lost past their deadline are no failures of the venue's. Later ones are, so a venue that nothing reaches in time is still left.

**Cost.** A `deadline` venue that really loses every child gets six tries from an order instead of three.

**Test.** `LateChildrenTest`.
