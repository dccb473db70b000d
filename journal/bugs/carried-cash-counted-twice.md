# Giving carried size its venue counted its cash twice

**Found by** a model-run tester of the operator's tools.

**How it showed.** A statement with both the old fill and `admin adjust --carried` had cash of −82 for −41.

**Cause.** The adjustment took the size off the row with no venue at no price and fee.

**Fix.** It takes it off at its own price and fee, so the two rows' cash cancels.

**Cost.** None.

**Test.** `BooksTest.givingCarriedSizeItsVenueMovesNoCash`.
