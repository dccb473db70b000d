# A disk that had once seen a vouch passed for a new one

**Found by** a model-run tester of the operator's tools. A shard waited for `--accept-loss`, and the operator put back a newer backup, as the status advised. That backup held the warning of an earlier vouch.
The desk opened with no vouch and no kill switch, and a revoked key traded.

**Cause.** One vouch serves all waiting replicas. They recognised it as a warning that they had not heard before, and a disk can bring one too.

**Fix.** A replica's answer now says which loss its own process has declared. That is never stored, and only it counts as an operator's word.
Comparing the warning's time with the recovery's start was passed over, because it would rest on clocks.

**Cost.** If the router that took the vouch restarts before the others have asked it, which they do five times a second, they need another.

**Test.** `OldDiskTest.aNewerDiskThatOnceSawAVouchIsNotTakenForAnother`.
