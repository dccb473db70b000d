# After the upgrade, a symbol could be replaced under new fills

**Found by** a model-run tester of the operator's tools.

**How it showed.** A trader bought and sold 100 on 0.5.0. Just after the upgrade the contract took another symbol, and the sale was busted. `close` then sold the new market, and the desk showed flat.

**Cause.** Release 0.5.0 stored no time of a position's last fill, and `SymbolUse` took that for long ago.

**Fix.** A venue's part with no such time counts as filled at the upgrade, unless it has adjustments that explain all its size and cash.

**Cost.** For `retentionDays` after the upgrade, no symbol that has ever traded can be replaced. Old fills still go unseen if they net to no size and no cash, and that trader also has an adjustment there.

**From 0.4.0 and earlier,** a second tester found the same. Those releases kept only net sizes, so a flat trader has no part at all. For `retentionDays` after such a shard's upgrade, an edit now looks the venue's last fill up in the archive.
If the contract never filled there, that reads all its kept orders. `BooksTest.soDoesAFillThatOnlyTheArchiveShows` tests the rule, but no test of the project reaches the look-up: each contract in the folders of those releases is refused for another reason first.

**Test.** `BooksTest.fillsFromBeforeTheUpgradeKeepAnotherSymbolOutAsIfMadeAtIt`.
