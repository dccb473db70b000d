# A follower waited for ever for a snapshot

**Found by** a model-run tester of storage.

**How it showed.** A follower asked the leader for its snapshot just as that one's disk stalled. It ignored the next leader's offer, so two sound replicas committed nothing.

**Cause.** A copy had no deadline, and its link stayed alive.

**Fix.** A copy that brings no piece for 4 s is given up, in a recovery too. The wait for that peer doubles each time, so that a large copy from a slow disk still gets through. The giver reads nothing for a link that has closed.

**Cost.** A copy that takes over 4 s to read is read again.

**Test.** `HungDiskTest.aFollowerDoesNotWaitForASnapshotFromAHungDisk`.
