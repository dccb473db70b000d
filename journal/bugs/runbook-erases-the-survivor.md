# The runbook's restore erased the disk that had survived

**Found by** a model-run tester of the operator's tools. With two disks of three lost, step 1 said to empty every folder. All 20 orders since the backups were then unknown, although the third disk had held them.

**Cause.** The step was written for the loss of all disks. Recovery already takes the newest log.

**Fix.** The step keeps every folder that survives, and moves the remains of the others aside.

**Test.** `MixedBackupTest.oneDiskThatSurvivesKeepsEverythingSinceTheOthersBackups` rehearses the new step. The code did not change, so it passed before too.
