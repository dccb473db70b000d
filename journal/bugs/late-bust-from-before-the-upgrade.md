# A bust that 0.5.0 booked in a retired contract stayed hidden after the upgrade

**Found by** a model-run tester of the fixes to the books.

**How it showed.** Its size showed in no position, its day lost rows when the name was freed, and adjusting the size out left realized 30 for 10.

**Cause.** The new rules began without looking at the positions that had retired.

**Fix.** At the upgrade, those with unpaid size come back. The others count as booked at that time.

**Cost.** Their names stay taken for `retentionDays` from the upgrade. A `retired` total that still has `uncosted` above 0 may count such a position's earlier profit twice.

**Test.** `BooksTest.anUpgradeBringsBackSizeThatHadRetiredUnpaid` and `noSpanMayReachWhatAnEarlierReleaseBookedUnderAFreedName`.
