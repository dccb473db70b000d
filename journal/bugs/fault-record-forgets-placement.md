# The simulator expected a shard back that had to wait

**Found by** campaign seed 44830038, as `late-final`. Five routers held three shards, and all of shard 2's had rebooted. Router 1, which has no replica of it, then stayed away for 10 s.

**Cause.** The routers were right. A shard whose disks may all be old [waits for every router in use](../../docs/replication.md#recovery), since it may have moved to any of them.
`FaultRecord` knew only the older rule, by which the shard's own replicas were enough, and so told the audit that the shard could work.

**Fix.** `FaultRecord` has the same rule now. It excuses slightly more than the routers need: they must hear each other router once, and it wants all of them up until the recovery counts as done.
