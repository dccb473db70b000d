# The data folder's lock was dropped at every start

**Found by** a model-run tester of storage. A second process, started on a running router's folder with other ports, rewrote its `identity`.

**Cause.** A POSIX lock ends when its process closes any descriptor of the file. Straight after locking, the start synced the whole folder, which opened and closed `lock`.
A refused second try in the same process did the same. The old test ran in one process, where Java's own table of locks hid the loss.

**Fix.** A lock is now an operation of `Disk` on a path, not of an open file. `FileDisk` remembers the files that the process has locked, and never opens one again. It costs nothing.

**Test.** `FolderLockTest.theLockOutlastsASyncOfTheFolderAndASecondTryInThisProcess` asks a second process.
