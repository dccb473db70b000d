# A bust after a change of symbol left size in the wrong market

**Found by** a model-run tester of the fixes to the books.

**How it showed.** A flat contract got a new symbol, and its sale was then busted. `close` sold the new market, and the desk showed flat.

**Cause.** Only size that was held kept a new symbol out.

**Fix.** A position stores the time of its last fill on each venue, and one within `retentionDays` keeps a new symbol out too.

**Cost.** A wrong symbol that has traded cannot be corrected for that long. The market can be listed under a new name at once.

**Test.** `ContractLifeTest.aFlatContractTakesAnotherSymbolOnceItsFillsAreTooOldToBeBusted`.
