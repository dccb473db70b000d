# A sheet revived a key that 0.3.0 had revoked

**Found by** a model-run tester of the operator's tools.

**How it showed.** With 1,800 traders, `revoke-key T1 all` on 0.3.0, an upgrade and the same sheet again, the leaked key traded and its replacement got 401.

**Cause.** 0.3.0 kept no list of revoked keys, its history drops the rows of a large upload, and revoking all keys names none.

**Fix.** The upgrade marks each trader who lost all keys after such an upload, and a sheet can give them no key but one that they hold. `issue-key` still works. Reading `first-desk` instead would have covered only `init`'s sheet.

**Cost.** Those traders' keys cannot be changed by a sheet. A key that one sheet replaced by another before the upgrade is in no stored data, so the changelog says to destroy old sheets.

**Test.** `DeskCsvEditTest.aTraderWhoseKeysAnEarlierReleaseForgotGetsNoOtherKeyFromASheet` and `DeskHistoryTest`.
