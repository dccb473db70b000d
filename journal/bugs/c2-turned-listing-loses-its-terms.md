# A listing lost its terms when its outcome was turned

**Found by** a model-run tester (prices, and the operator's tools).

**How it showed.** Marking a symbol as the opposite outcome dropped its fee, tick and least size, and the limit broke.

**Cause.** `Contract.with` compared the whole listing. The terms belong to the venue's symbol.

**Fix.** It compares the symbols.

**Cost.** None.

**Test.** `DeskModelTest`.
