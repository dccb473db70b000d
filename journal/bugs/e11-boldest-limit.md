# E11: an order with a limit of 1 never moved up

**Found by** a model-run tester, in a first pass over all parts. An amended or post-only buy with a limit of exactly 1 stayed where it was. So did a sell at 0.

**Cause.** `WorstFill.boldestPrice` began at the limit, and gave up because nothing trades there.

**Fix.** It begins at the boldest price that can trade. That costs nothing.

**Test.** `ListingTermsTest.anOrderMovesUpToTheBoldestLimitThatThereIs`. Its first version passed without the fix, because its venue cancelled the child unasked.
