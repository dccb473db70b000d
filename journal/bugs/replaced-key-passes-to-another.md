# A key that a sheet replaced lived on as another trader's

**Found by** a model-run tester of the operator's tools.

**How it showed.** One sheet gave T0 a new key, and T1 the old key of T0, as when a column slips by a row. The upload succeeded, and the replaced key then acted as T1.

**Cause.** The desk revokes only the keys that nobody holds after the whole revision.

**Fix.** A row is refused if its key belongs to another trader. Only the input is checked, so older logs replay as before.

**Cost.** Two traders can no longer swap keys in one sheet.

**Test.** `DeskCsvEditTest.aKeyThatASheetReplacesDoesNotPassToAnotherTrader`.
On real processes the upload succeeded before the fix and exited 2 after it, in one run each.
