# A sheet revived a key that 0.3.0 had revoked

**Found by** a model-run tester of the operator's tools.

**How it showed.** With 1,800 traders, `revoke-key T1 all` on 0.3.0, an upgrade and the same sheet again, the leaked key traded and its replacement got 401.

**Cause.** 0.3.0 kept no list of revoked keys, its history drops the rows of a large upload, and revoking all keys names none.

**Fix.** The upgrade marks a desk on which anyone lost all keys after such an upload. There a sheet can hold only keys that are valid now, and `issue-key` gives new ones.
Shard 0's leader also revokes each key in `first-desk` that nobody holds, which covers those of `init` that a sheet replaced.

**What failed.** Marking only the traders concerned: a second tester brought the key back under another name. Then relying on `first-desk` for that: a third tester replaced the leader's disk.

**Cost.** On a marked desk no sheet can give a key.

**What stays.** A key that came in one large sheet and was replaced by another is in no stored data. Marking every desk with two uploads would stop it, and take keys in sheets from nearly every upgraded desk.

**Tests.** `DeskCsvEditTest.aKeyThatAnEarlierReleaseRevokedAndForgotComesBackUnderNoName`, `DeskHistoryTest` and `ForgottenKeysTest`.
