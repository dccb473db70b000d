# A flipped bit in both running replicas' logs kept the third out

**Found by** a model-run tester of the operator's tools. The third waited for a copy for as long as it was watched, and nobody logged why.

**Cause.** A damaged log was served as far as it could be read. Only a damaged snapshot was replaced.

**Fix.** A replica that cannot read its log for a peer logs an error and writes a snapshot from memory. Its next write begins a new segment, and a snapshot that reaches that makes the damaged one needless.

The first fix wrote only the snapshot, and went on appending behind the damage. A second tester restarted both, and the later orders could not be read.

**Cost.** None. Damage in a log that no peer asks for is still found only at its next start.

**Test.** `RecoveryTest.aLogThatIsDamagedUnderBothRunningReplicasKeepsNoThirdOut`.
