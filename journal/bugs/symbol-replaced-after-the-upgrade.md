# After the upgrade, a symbol could be replaced under new fills

**Found by** a model-run tester of the operator's tools.

**How it showed.** A trader bought and sold 100 on 0.5.0. Just after the upgrade the contract took another symbol, and the sale was busted. `close` then sold the new market, and the desk showed flat.

**Cause.** Release 0.5.0 stored no time of a position's last fill, and `SymbolUse` took that for long ago.

**Fix.** A venue's part with no such time counts as filled at the upgrade, unless it has adjustments that explain all its size and cash.

**Cost.** For `retentionDays` after the upgrade, no symbol that has ever traded can be replaced. Old fills still go unseen if they net to no size and no cash, and that trader also has an adjustment there.

**Test.** `BooksTest.fillsFromBeforeTheUpgradeKeepAnotherSymbolOutAsIfMadeAtIt`.
