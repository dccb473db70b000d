# A symbol could pass to another contract while a child might rest on it

**Found by** a model-run tester (by reading).

**How it showed.** It was not seen on a running cluster. In a test, a contract took the symbol of a child that an operator had settled and that its venue had not yet ended.

**Cause.** `Relisting.check` looked only at open orders' children.

**Fix.** It also looks at the children that are followed after a settlement.

**Cost.** The symbol waits for that venue's answer.

**Test.** `RelistingTest.aChildThatWasSettledByHandKeepsItsSymbolUntilItsVenueEndsIt`.
