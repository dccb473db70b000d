# A reboot forgot a pull that was made on a full disk

**Found by** a review of [the fix for pulls whose router dies](t5-pull-outlives-its-router.md).

**How it showed.** A router with a full disk pulled, and was rebooted. It then denied the pull, and a pulled order rested again.

**Cause.** The disk refused the kill request, so it was only in memory.

**Fix.** Each router writes a spare request at its start, and renames it if no new one can be written. This was tried only on the virtual disk. A full copy-on-write file system may refuse the rename too, and the pull then reports that its request is unsaved.

A model-run tester then found that deleting such a request did not keep the kill switch off, since the empty file that tells a deletion from an old disk could not be made. That file now has a spare too. A second pull on the same full disk finds none, and its deletion still errs towards the kill.

**Cost.** Two small files. After a reboot, such a kill does not name its operator.

**Test.** `PullOutlivesItsRouterTest.aPullFromAFullDiskOutlivesAReboot` and `aRequestFromAFullDiskCanBeDeletedButAnOldDiskDoesNotPassForThat`.
