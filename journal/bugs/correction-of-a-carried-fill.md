# A new price for a carried fill was dropped

**Found by** a model-run tester of the operator's tools.

**How it showed.** After `admin adjust --carried`, a venue corrected the old fill from 0.40 to 0.39. The profit stayed 100 for 110.

**Cause.** Corrections of such orders only ever changed the carried size.

**Fix.** Once carried size has been given the fill's venue, its corrections are booked there.

**Cost.** None.

**Test.** `BooksTest.aCarriedFillIsCorrectedOnTheVenueThatItWasGiven`.
