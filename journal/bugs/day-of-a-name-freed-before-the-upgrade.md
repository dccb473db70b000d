# A day whose contract 0.5.0 had freed was answered with no rows

**Found by** a model-run tester of the fixes to the books.

**How it showed.** On a shard that had removed no order, such a day got 200 after the upgrade, where 0.5.0 refused it.

**Cause.** The ledger's mark of forgotten positions began at 0. The fix for statements of removed orders brought this in.

**Fix.** It begins at the last retirement in the desk's history whose name has been freed.

A model-run tester of upgrades then showed the same for the day of a late bust, which 0.5.0 had booked between the retirement and the freeing. Starting the mark at the last freeing would refuse nearly every day up to the upgrade. So `FreedBookings` takes the last alert of a correction that may be of a freed contract.

**Cost.** Where history is abridged or over 100 corrections have followed, a span that was whole may be refused.

**Test.** `BooksTest.noSpanMayReachWhatAnEarlierReleaseBookedUnderAFreedName`, `noSpanMayReachALateBustUnderANameThatAnEarlierReleaseFreed` and the two after it.
