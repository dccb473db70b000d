# A book read halted a router

**Found by** a model-run tester of storage. One replica of five restarted with a link to its leader alone. It was ready, and a trader's read of a book halted it.

**Cause.** A book shows fees, so it reads the shard's time, which is unknown until most clocks have been heard. That is a broken invariant, and reads passed those on to stop the replica.

**Fix.** The replica refuses the read until the time is known, and [is not ready](f5-leader-that-cannot-dial.md). No failure of a read stops a replica any more, since a read changes nothing: it is logged, counted and refused.

**Tests.** `UnheardClocksTest.aBookReadStopsNoRouter` and `ReplicaReadsTest`.
