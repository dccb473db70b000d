# The first adjustment after the upgrade rewrote earlier days

**Found by** a model-run tester of the fixes to the books.

**How it showed.** A day's profit went from 0.00 to 600.00.

**Cause.** A shard placed an adjustment after the last trade that it had booked under the new rules. With none yet, it came before all of 0.5.0's. The fix for blank costs brought this in.

**Fix.** That place begins at the ledger's version at the upgrade.

**Cost.** None.

**Test.** `BooksTest.theFirstAdjustmentAfterAnUpgradeChangesNoEarlierDay`.
