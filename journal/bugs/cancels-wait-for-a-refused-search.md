# Cancels waited for a search that the venue refused

**Found by** a model-run tester of restores, before the release.

**How it showed.** A venue had no session to spare for the trial logons, and was waived after a power cut. New orders traded there. But neither an amendment nor the venue's kill switch cancelled an earlier order's child, which then filled.

**Cause.** A cancel of an earlier order waits until the venue has listed, since its entry would also explain a forgotten cancel. That wait read "unchecked", which [now also means](../the-file-bounds-the-shards.md) that another shard may be forgotten there.

**Fix.** The log keeps the two facts apart. `OwnListRead` ends the wait of cancels, and the doubt about cancels and reductions made by hand. The doubt about repeats lasts until the search ends.

**Cost.** One more entry for each venue at a start that searches.

**Test.** `AddedShardTest.aWaivedVenueThatRefusesTheSearchStillGetsAnEarlierOrdersCancel`.
