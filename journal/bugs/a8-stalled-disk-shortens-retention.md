# A stalled disk took its length off the retention

**Found by** a model-run tester of storage. An order that filled near the end of a 100 s stall was removed at once afterwards. Its repeat traded again, or got a false 410.

**Cause.** The store's clock moved only in the task that removes orders. During the stall it stood still, so the waiting orders were stamped with the old time, and then it jumped.

**Fix.** The writing thread moves the clock before every change, so no order is stamped earlier than it ended. It costs nothing.

**Test.** `ShardArchiveTest.aStalledDiskTakesNothingOffTheRetention`.
