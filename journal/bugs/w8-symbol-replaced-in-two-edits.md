# A closed symbol was replaced in two edits

**Found by** a model-run tester of the desk's books.

**How it showed.** An operator removed a closed symbol and added the next market's. A close then sold that market, and the desk showed flat.

**Cause.** `ContractChecks` looked only at the present books. Replacing an open symbol in one edit had the same effect.

**Fix.** A venue takes no other symbol while anyone has unpaid size on it. The shard remembers each removed symbol, so that one can return. Size that was booked by hand on a venue with no symbol allows its first.

**Cost.** Correcting a symbol under which size is held now takes two adjustments, and [a wait](bust-after-a-new-symbol.md) if it has traded.

**Test.** `ContractLifeTest.sizeOnAVenueKeepsOutEverySymbolThereButTheOneThatItIsHeldUnder`.
