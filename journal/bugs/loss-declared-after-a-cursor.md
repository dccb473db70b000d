# A reader that left before a loss was declared never heard of it

**Found by** a model-run tester who checked records against the promises.

**How it showed.** An engine traded between a restore and the declaration of its loss, and logged out. Its next Logon got no News, unless there had been an election.

**Cause.** A cursor is a version, and was compared with the order number at which the loss was declared. Within a term, versions outrun numbers.

**Fix.** A declared loss moves both counts past every earlier version.

**Cost.** A reader that was told while connected, and resumes from an older cursor, is told again.

**Test.** `VersionGapTest.aLossIsPastEveryCursorOfItsTerm` and `StreamGapTest.soDoesACursorFromBeforeALoss`.
