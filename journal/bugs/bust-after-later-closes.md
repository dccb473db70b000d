# A bust after later closes still took a wrong price

**Found by** a model-run tester of the fixes to the books.

**How it showed.** A purchase of 1,000 that had been sold at 0.21 was busted after a small round trip at 0.80. Realized profit was −590.00 for −5.90. A round trip that was busted oldest first left +300 for 0.

**Cause.** A record of what was held before a trade cannot reverse the closes that followed it.

**Fix.** A position [lists its latest 100 to 128 trades](../undoing-a-booking.md), and books them again after each correction. For an older trade the cost can still be off.

**Cost.** About 5 bytes for each listed trade, in memory and in snapshots. Every change of an order copies its position's list.

**Test.** `BooksTest.aLaterRoundTripDoesNotPriceTheShortThatABustLeaves` and `RandomBooksTest`. `BooksTest.aRoundTripThatIsBustedAfterManyLaterTradesLeavesNoTrace` is marked, and shows what is left.
