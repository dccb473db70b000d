# The example quoter pegged to a halted venue's price

**Found by** a model-run tester who tried other trading systems' published bugs.

**How it showed.** One venue halted at 0.60, the other fell to 0.30, and the quoter bid 0.58.

**Cause.** A book gave a halted venue's levels like any others, with a `limitToTake`.

**Fix.** `Liquidity.isMarket` says whether a listing's prices can be traded. The mark uses it, and a level that cannot be has no `limitToTake`. Python's `outside_bid` and `outside_ask`, `close` and the console's Close pass such levels over.

**Cost.** A contract has no mark while all its venues are switched off or quarantined.

**Test.** `LimitToTakeTest.aLevelThatCannotBeTradedHasNoneAndMakesNoMark` and `python/tests/test_books.py`.
