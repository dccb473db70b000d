# A sheet revived a key that 0.3.0 had revoked

**Found by** a model-run tester of the operator's tools.

**How it showed.** With 1,800 traders, `revoke-key T1 all` on 0.3.0, an upgrade and the same sheet again, the leaked key traded and its replacement got 401.

**Cause.** 0.3.0 kept no list of revoked keys, its history drops the rows of a large upload, and revoking all keys names none.

**Fix.** The upgrade marks a desk whose history may omit a revoked key: a forgotten upload was followed by anything that takes keys without naming them, or lines have been dropped.
There a sheet can hold only keys that are valid now, and `issue-key` gives new ones.

**What failed.** Marking only the traders concerned: a second tester brought the key back under another name. Then reading the keys of `init` from `first-desk`: a third tester replaced the leader's disk.
Then marking only after `revoke-key NAME all`, which missed a key that one sheet gave and another replaced, and, as a model-run tester of routing showed, one whose lines had been dropped after 10,000 changes. With the wider mark, the reading of `first-desk` and its `ForgottenKeysTest` are gone.

**Cost.** On a marked desk no sheet can give a key, and most upgraded desks that are kept by sheets are marked. Nothing that was stored can tell a leaked key from a new one.

**Tests.** `DeskCsvEditTest.aKeyThatAnEarlierReleaseRevokedAndForgotComesBackUnderNoName`, and three in `DeskHistoryTest`.
