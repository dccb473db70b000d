# A sheet revived a key that 0.3.0 had revoked

**Found by** a model-run tester of the operator's tools.

**How it showed.** With 1,800 traders, `revoke-key T1 all` on 0.3.0, an upgrade and the same sheet again, the leaked key traded and its replacement got 401.

**Cause.** 0.3.0 kept no list of revoked keys, its history drops the rows of a large upload, and revoking all keys names none.

**Fix.** The upgrade marks each trader who lost all keys after such an upload, and a sheet can give them no key but one that they hold. `issue-key` still works. A second tester then brought the key back under another name. So shard 0's leader also revokes each key in `first-desk` that nobody holds.

**Cost.** Those traders' keys cannot be changed by a sheet. A key that came in a later large sheet is in no stored data once it is gone. It can return under another name, or if a sheet replaced it, so the changelog says to destroy old sheets.

**Test.** `DeskCsvEditTest.aTraderWhoseKeysAnEarlierReleaseForgotGetsNoOtherKeyFromASheet` , `DeskHistoryTest` and `ForgottenKeysTest`.
