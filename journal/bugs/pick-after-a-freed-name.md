# A pick after a freed name can leave sizes and cash wrong

**Found by** a model-run reader of changed checks, who put back a comparison that the tests of the deleted merge had made. **It is open.**

**How it shows.** The desk has forked, and an operator drops a copy that had freed a retired contract's name. A shard that had that copy can then hold the wrong size in that contract, and show the wrong cash for its trader.
In 100 random histories, cut at each of 59 revisions, sizes or cash differed at 194 cuts of 49 histories. `admin copies` and an alert name the contract each time, but they and the manual spoke only of its costs.
The merge of 0.6.0 kept sizes and cash in these histories, except that it dropped and named an adjustment on a name that both copies had freed. Those cases are among the 194.

**Cause.** Freeing a name folds its positions into the traders' lasting totals, and [the rewind](../desk-does-not-fork.md) cannot take them out again. The picked copy's later adjustments are then booked on an empty position.

**What was done.** The alert, `admin copies` and the manual now say that sizes and cash may be wrong too. No fix was tried.

**Test.** `RandomRestoresTest.norDoesItChangeAnySizeOrCash`, which is marked. The tests beside it hold sizes to be exact in every contract whose name was not freed.
