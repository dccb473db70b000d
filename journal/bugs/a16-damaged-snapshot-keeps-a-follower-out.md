# A flipped bit in a leader's snapshot kept a follower out

**Found by** a model-run tester of storage. The restarted follower fetched the snapshot again and again.

**Cause.** A damaged snapshot was served as none, and nothing replaced it until the log had grown enough.

**Fix.** A replica that cannot read its snapshot for a peer logs an error and writes another from memory.

**Test.** `RecoveryTest.aSnapshotThatIsDamagedUnderARunningReplicaIsWrittenAgainForAPeerThatNeedsIt`.
