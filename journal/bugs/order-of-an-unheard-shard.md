# A router called an added shard's order unknown

**Found by** `CampaignTest`, on seed 228 at `8568b65e1`, as `read-went-back`.

**Cause.** An order's id names its shard. A router that had missed that shard's opening knew of no such shard, and answered 404 by itself. That was right while the number of shards was fixed.

**Fix.** It first asks shard 0's leader, whose answer comes with the desk. If it cannot reach that leader, it answers 503.

**Test.** `AddedShardTest.aRouterThatMissedAShardsOpeningCallsNoneOfItsOrdersUnknown`.
