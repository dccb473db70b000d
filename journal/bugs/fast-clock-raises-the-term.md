# One fast clock let an old disk win after a restore

**Found by** a model-run tester of the recovery fixes. One router booted an hour fast in a power cut, and was set right. Within that hour all were restored, and an old disk came back in another power cut. All 10 orders since the restore were lost.

**Cause.** Each replica [raised the term](../one-history.md) by its own clock, and the highest term wins. While the term was ahead of the time, a restore skipped nothing. The fix for old disks had brought this in.

**Fix.** Each answer in a recovery carries its sender's clock. The term goes to the latest time that a majority of the replicas has reached, or that all have if a vouch leaves fewer.

**Cost.** Eight bytes in an answer. After a vouch that leaves a bare majority, the slowest of its clocks decides, and a slow one skips too little.

**Test.** `OldDiskTest.aClockThatWasOnceFastDoesNotLetTheOldHistoryWin`.
