# A child was first sent after its contract had ended

**Found by** a model-run tester who recorded clients under faults.

**How it showed.** With slow disks, a child left 1.6 s after another venue had said that the contract pays nothing, and bought 100.

**Cause.** `Leader.committed` held a child back for an expiry or a cancel, but not for a close. Nothing wakes an `ioc` order at a close.

**Fix.** It asks whether the contract has closed, just before the child would be written.

**Cost.** None.

**Test.** `ClosingTimeTest.aChildWhoseCommitOutlastsTheContractIsNeverSent`.
