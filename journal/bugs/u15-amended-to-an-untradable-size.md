# An amendment gave an order a size that no venue trades

**Found by** a model-run tester of routing.

**How it showed.** 100 was amended to 50.5 on a venue of whole contracts. A new limit was then refused, and the order stayed paused with 50 filled.

**Cause.** The step was checked only for amendments that may add risk.

**Fix.** It is checked whenever the size changes, and only then. A size passes if what it leaves unfilled is whole, or nothing.

**Cost.** None.

**Test.** `FractionsTest.anAmendmentIsRefusedASizeThatNoneOfItsVenuesTrades`, and the test after it.
