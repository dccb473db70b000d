# One old disk stopped a shard that was restored from the middle of a move

**Found by** campaign seed 55200016 at `dc6359e3`. After a restore, one router got back its disk from before it. All replicas stopped, as for [two histories](added-routers-undo-a-restore.md), and waited for an operator.

**Cause.** One backup's log held a placement that the first history never committed. The restore committed it, with its old date as its version. These are the ends of the two lineages, in milliseconds:

| History | Versions |
|---|---|
| Given up | 7,021, 9,121, ..., 10,356 |
| Restored | 7,021, **7,221**, 38,867, ... |

Each had passed over a version of the other, so the first seemed to have gone on after the second began.

**Fix.** When a leader decides the placement again after a possible restore, it leaves such a version out of the lineage. That is a version from before the loss warning which it first heard of from the log.
The recovery had asked every router for its placement, so none had acted on that one.

**The other option** was to mark renewals in the lineage, and to ignore an ordinary version just before one. But a history that has moved and then had a power cut looks the same, and it would no longer count as a rival. It was not built.

**What stays.** If that leader fails between committing the old version and the renewal, its successor may have stored the version, and keeps it. An old disk then still stops the shard, and the runbook's steps for two histories apply.

**Test.** `MoveTest.norDoesItStopTheShardIfTheBackupsHoldAPlacementThatNeverCommitted`. The seed then met [a second bug](witness-vouches-for-a-newcomers-old-disk.md).
