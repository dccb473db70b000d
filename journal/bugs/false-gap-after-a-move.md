# The audit trail stated a gap where nothing was missing

**Found by** a reading of [the fix that states a gap after a restore](y3-stop-drops-unanswered-requests.md).

**How it showed.** While a router was stopped, its trail was moved to another disk, or given another owner or mode. The next start wrote a `gap`.

**Cause.** The run's mark held the ctime of the newest file, to tell that file from its backup. `chown`, `chmod` and a move change a ctime too.

**Fix.** `RunMark` holds the newest file's name and size, which shows a trail that was restored alone. A whole folder's backup has a mark that fits its trail, so the mark must also tell itself from a copy.
It names its own inode, which shows a restore into a new folder. It also names an empty file beside it that each run replaces, which shows a backup that was copied over the folder.
A restore from a backup that left the trail out now states a gap too.

**What stays.** A data folder that moves to another file system is a copy, like a restored one, and states a gap. So does a trail that lacks its newest file but has older ones.
A restore is not noticed if it is a snapshot of the whole device from while the router was stopped. Nor is it if the folder was deleted first, and the mark's copy happens to get the same inode.

**Cost.** One more empty file in the data folder.

**Test.** `AuditFilesTest.filesThatWereMovedOrGivenAnotherOwnerOrModeAreNoGap`, of whose six cases three failed before, and `aRestoreIsAGapHoweverItIsCopied`.
