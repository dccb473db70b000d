# An upload revived a revoked key

**Found by** a model-run tester (a first pass over all parts).

**How it showed.** Uploading the traders' sheet again brought back a leaked key, and revoked its replacement.

**Cause.** The desk forgot a key when it was revoked.

**Fix.** The desk keeps the hash of every key that it has lost, however that came about, and a repair joins both branches' lists. Shard 0's leader refuses any change that gives one out, and a sheet is refused by its line.
The ledger does not check, because old logs hold such changes. For the same reason the list is not in the state's hash.

**Cost.** One hash for each key, for good. Of the keys revoked before the upgrade, those that the desk's history still names are known: one that came in an upload of over five rows and went with `revoke-key all` may not be.

**Test.** `DeskModelTest`, `DeskEditorTest.aSheetWithARevokedKeyIsRefusedByItsLine` and `DeskHistoryTest`.
