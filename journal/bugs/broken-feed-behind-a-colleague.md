# Size behind a colleague was not awaited while its feed was broken

**Found by** a model-run tester of the fixes to prices. Behind one contract of a colleague's, an order paid $714.70 for what cost $537.48 half a second later, or filled nothing.

**Cause.** The size in doubt on a broken feed, and that for which an `ioc` order stays on, both ended at the desk's own first order.

**Fix.** Both count the size behind it.

**Cost.** An order can wait up to 2 s for size whose colleague then does not step aside.

**Test.** `LateSteppingAsideTest.sizeBehindTheColleagueIsAwaitedWhileItsFeedIsBroken`.
