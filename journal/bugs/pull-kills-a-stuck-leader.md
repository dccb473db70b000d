# A pull killed a leader that could commit nothing

**Found by** a model-run tester of the fixes for sick disks.

**How it showed.** The router exited just after the pull, and once the child stayed live.

**Cause.** Such a leader now steps down for a pull. Its status, read in the same turn, still asked MicroRaft how far its followers had come, and that threw.

**Fix.** Only a replica that still leads counts as stuck.

**Cost.** None.

**Test.** `HungDiskTest.aStuckLeaderThatHasJustSteppedDownStillGivesItsStatus`.
