# A wrong order that left the ledger between two hashes went unnoticed

**Found by** a model-run developer, while mending [the archive of a replica that diverged](diverged-replica-keeps-its-archive.md). Reproduced in virtual time, by changing a ledger behind its log.

**Cause.** Only ledgers were hashed, once a second. Under load an order can enter, finish and be evicted in less, and a replica would then serve its wrong copy from the archive.

**Fix.** Each replica keeps a running sum of the hashes of the orders that it archives, and sends it with its hash. Two replicas compare how their sums grew since the earliest place that both measured.
A sum begins again with each snapshot that is loaded, and says so, so nothing is stored and old logs replay as before.

**Cost.** Two checksums of each finished order, on the shard's thread.

**What it does not cover.** Orders that a replica archives after a start or a snapshot, before it has measured a place that the others still remember. The promises assume that routers compute rightly, and this check is a net beneath them.

**Tests.** `StateCheckTest.aWrongOrderThatLeavesTheLedgerBetweenTwoHashesIsNoticed` and `followersThatTakeUpTheSameSnapshotDoNotCondemnTheLeader`.
