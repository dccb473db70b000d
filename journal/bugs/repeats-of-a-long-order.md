# Repeated submits of an order with 10,000 fills stalled its shard

**Found by** a model-run tester of the core.

**How it showed.** With 2,000 repeats of one submit in flight at a follower, the shard elected another leader, and other traders got 504.

**Cause.** The leader only named a long order in its answers to cancels and amendments. For a repeated submit, and for FIX's PossResend, it encoded and sent the whole order each time.

**Fix.** The leader names a long order in every answer about one order, unless it has just made that order. The front reads it from a replica, which is its own if that keeps up.

**Cost.** Such a repeat takes one more read, and gets 504 if that fails. A router with no replica of the shard still has the order sent to it for each repeat, as for a `GET`, but by a follower if one keeps up.

**Test.** `OwnReplicaTest.theLeaderOnlyNamesALargeOrderWhoseSubmitIsRepeated`.
