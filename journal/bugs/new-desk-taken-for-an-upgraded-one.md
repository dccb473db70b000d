# A desk that was never upgraded refused keys in sheets

**Found by** a model-run tester of the storage fixes. After two sheets of six traders and a restart, a new cluster refused every sheet with a new key as "revoked before the upgrade".

**Cause.** A stored desk with no list of revoked keys is an earlier release's. Cutting a desk into slices for a copy dropped the list if it was empty. [The wider mark](key-revoked-before-the-upgrade.md) made that show.

**Fix.** An empty list stays in the copy.

**Test.** `DeskHistoryTest.noCopyOfADeskThatNeverRevokedAKeyPassesForAnEarlierReleases`.
