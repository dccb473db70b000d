# A logged last price outlived a change of symbol

**Found by** a model-run tester, as a lead. A unit test reproduced it.

**How it showed.** A contract's symbol was replaced by one that had never been quoted. Its first order was refused as too far from the old symbol's price.

**Cause.** The [logged price](empty-market-after-a-restart.md) was kept by the contract's name alone.

**Fix.** It names the listings that had shown a price, by a hash of each, and counts only while one of them is left.

Forgetting it at any change of a listing was rejected, since dropping one venue would switch the check off for an emptied market. Forgetting it when one edit replaces all listings misses symbols that are changed one at a time.

**Cost.** A number for each such listing in that record.

**Tests.** `DistanceCheckTest.theLoggedPriceCountsWhileAListingThatShowedItIsLeft` and `aNewSymbolsFirstPriceIsLoggedWithinASecond`.
