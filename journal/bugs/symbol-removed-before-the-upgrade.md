# A symbol that was removed under 0.5.0 could not return

**Found by** a model-run tester of the fixes to the books.

**How it showed.** Listing it again got 409 while a trader held it.

**Cause.** Shards remember removed symbols only since the upgrade. The fix for replaced symbols brought this in.

**Fix.** With no such record, the last symbol in the desk's history may return, or the contract's own name if that has none.

**Cost.** A symbol that only an abridged upload named still needs the size adjusted out and in.

**Test.** `BooksTest.aSymbolThatWasRemovedBeforeTheUpgradeCanReturn`.
