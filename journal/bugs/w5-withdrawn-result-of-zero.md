# Withdrawing a result of 0 left no row

**Found by** a model-run tester of the desk's books.

**How it showed.** The day of the withdrawal had no row, so the days counted the loss twice.

**Cause.** `StatementLine.isActive` did not look at the closing position.

**Fix.** A row shows if any of its figures is not 0.

**Cost.** None.

**Test.** `BooksTest.withdrawingAResultOfZeroHasItsRow` and `RandomBooksTest`.
