# A flipped bit in both running replicas' logs kept the third out

**Found by** a model-run tester of the operator's tools. The third waited for a copy for as long as it was watched, and nobody logged why.

**Cause.** A damaged log was served as far as it could be read. Only a damaged snapshot was replaced.

**Fix.** A replica that cannot read its log for a peer logs an error and writes a snapshot from memory, which covers the damage.

**Cost.** None.

**Test.** `RecoveryTest.aLogThatIsDamagedUnderBothRunningReplicasKeepsNoThirdOut`.
