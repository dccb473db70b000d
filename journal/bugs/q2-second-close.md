# A second Close said that nothing had traded

**Found by** a model-run tester, who stalled a venue for 22 s.

**How it showed.** After "may still trade", a second Close said "Nothing traded", also once the first order had sold 100.

**Cause.** Close gave up on its order after 15 s, and kept no record of it.

**Fix.** The order stays in [the record of changes in doubt](../changes-in-doubt.md) until it has ended, and holds back the next Close until its outcome has been told.

**Test.** `ClosePositionTest.aCloseThatMayStillTradeHoldsBackTheNextEvenAfterAReload`.
