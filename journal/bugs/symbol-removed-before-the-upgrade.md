# A symbol that was removed under 0.5.0 could not return

**Found by** a model-run tester of the fixes to the books.

**How it showed.** Listing it again got 409 while a trader held it.

**Cause.** Shards remember removed symbols only since the upgrade. The fix for replaced symbols brought this in.

**Fix.** With no such record, a symbol may return if the desk's history shows for sure that it was the last, or if the contract's last kept fill on that venue had it.

The first fix fell back on the contract's own name, and believed a symbol that an abridged upload may have replaced. A model-run tester of upgrades got a wrong symbol accepted that way, and a close then opened a short.

**Cost.** Such an edit searches the archive. If neither the history nor a kept order has the symbol, the size must be adjusted out and in.

**Test.** `BooksTest` has the history's cases, and `RemovedSymbolTest` opens a folder that 0.5.0 wrote.
