# After a restore of the folders that `init` made, an undone move came back

**Found by** a model-run tester of the operator's tools. A router that had missed such a restore took the shard away, and the vouch that the status named lost every order since.

**Cause.** A leader with an empty log did not [decide the placement again](old-placement-after-restore.md). It took the cluster for a new one, which it cannot know.

**Fix.** The exception is gone.

**Cost.** One more entry at a cluster's first start, whose placement then has a version above 0.

**Test.** `MoveTest.aMoveDoesNotComeBackAfterARestoreOfTheFoldersThatInitMade`.
