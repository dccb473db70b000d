# A repeated batch undid its own last amendment

**Found by** a model-run tester who checked records against the promises.

**How it showed.** A batch amended one bid to 0.60, which a risk limit refused, and then to a smaller size at 0.20. Its repeat took the first amendment, and 50 filled at 0.58.

**Cause.** The repeat had a new date, so the refused amendment passed for the last word, while the saved one changed nothing.

**Fix.** Each amendment of a batch carries the ids of its order's later ones, and is overtaken if the order has had any of them.

**Cost.** None was found.

**Test.** `LastWordTest.aRepeatedBatchsRefusedAmendmentUndoesNoLaterOneOfThatBatch` and `OrderBatchTest.anAmendmentCarriesTheIdsOfItsOrdersLaterOnes`.
