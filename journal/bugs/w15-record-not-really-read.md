# `reconcile` agreed with a record that it had not really read

**Found by** a model-run tester who followed up leads.

**How it showed.** It exited 0 on a file with one line of error, and on fills whose times a spreadsheet had rounded to six digits. It refused a title row, and headings in capitals.

**Cause.** Any first line counted as headings, and a time was checked only by its magnitude.

**Fix.** `RecordSheet` looks for the row that names the needed columns, whatever its case and separator, and refuses a fill above it. A time must be written to the second or finer, and a record is refused if all its times end in nine zeros. So is one with no event that is known.

**Cost.** A true record whose only fill fell on a whole 1,000 s is refused too.

**Test.** `ReconcileTest.aFileThatWasNotReallyReadNeverAgrees` and `aSheetThatIsOnlySavedDifferentlyReadsLikeACleanOne`.
