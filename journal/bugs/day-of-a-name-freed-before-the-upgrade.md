# A day whose contract 0.5.0 had freed was answered with no rows

**Found by** a model-run tester of the fixes to the books.

**How it showed.** On a shard that had removed no order, such a day got 200 after the upgrade, where 0.5.0 refused it.

**Cause.** The ledger's mark of forgotten positions began at 0. The fix for statements of removed orders brought this in.

**Fix.** It begins at the last retirement in the desk's history whose name has been freed.

**Cost.** None.

**Test.** `BooksTest.noSpanMayReachWhatAnEarlierReleaseBookedUnderAFreedName`.
