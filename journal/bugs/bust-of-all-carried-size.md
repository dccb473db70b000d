# A bust of all carried size erased its payout from an earlier day

**Found by** a model-run tester of the fixes to the books.

**How it showed.** A day's payouts went from 100.00 to 0.00.

**Cause.** A position with no carried size left had no stake for it, and so no results.

**Fix.** A position that has ever carried size keeps that stake. A model-run tester of upgrades showed that this missed a contract which had already retired, and so had no venues to note. Such a position is now marked too.

**Cost.** None.

**Test.** `BooksTest.theBustOfAllCarriedSizeLeavesItsPayoutOnItsDay`, `theBustOfCarriedSizeThatAnEarlierReleaseRetiredLeavesItsPayoutOnItsDay` and `bustsOfCarriedFillsThatHadOffsetEachOtherChangeNoDayOfARetiredContract`.
