# A restore went on without the survivor that had every order

**Found by** a model-run tester of the operator's tools. A replica moved to a fourth router after the backups. The other three were restored, and the fourth, whose disk had survived, started 8 s after them.
They had elected a leader by then, and 10 of 10 filled orders were lost with no vouch.

**Cause.** Restored routers waited for the others only while those could be a majority of the shard. That keeps a second cluster from running, but one router is enough to hold the newest log.

**Fix.** They wait for every router that is not retired, or for a vouch without it.

**Cost.** After a majority of a shard has rebooted, and at a first start, a dead router that holds no replica of it stops the shard too. Starting that router on an empty folder ends the wait with no kill switch.

**Test.** `MoveTest.theyWaitForEvenOneRouterSinceItMayHaveTheOnlyWholeLog`. Two tests that restored a cluster with a router down now vouch for going on without it.
