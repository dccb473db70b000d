# Restoring the folders that `init` made used ids again

**Found by** a model-run tester of the operator's tools. The restored desk opened at once although a venue was away, and gave a new order the id of one that rested there.

**Cause.** Such a folder counted as a new cluster's, which waited only 2.5 s. Numbers started from the cluster's age, counted from the desk's first revision, and that revision was made afresh.

**Fix.** A first start [waits like any other](../waiting-for-every-venue.md). Numbers count from the start of 2026, in every term. Storing the time of `init` was passed over, since the folders of earlier releases lack it.

**Cost.** A new cluster's ids have the length that they used to reach after a month.

**Test.** `VenueAwayAtStartTest.theFoldersThatInitMadeWaitTooAndUseNoIdAgain`.
