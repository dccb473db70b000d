# A restore of `init`'s folders can miss an added shard

**Open.** `AddedShardTest.andSoItDoesIfShard0NeverTraded` is marked as expected to fail.

**How it shows.** All routers start again on the folders that `init` made, after an added shard has traded. That looks like a first start, so shard 0 [searches for forgotten shards](../shards.md#a-restore-that-forgets) at a venue only if it has by then found a loss of its own.
If it had no child there within `retentionDays`, the shard stays forgotten. Its children stay live, and a repeat trades again once the contract is listed on another shard. Adding the shards again first prevents both.

**Tried.** Searching at every first start passes the test. But with eight shards to look for, it added eight logons and lists at each venue to every new cluster's start. At a Kalshi venue with 12 queries a second, `KalshiOldChildrenTest`'s first order was then refused.

**A possible fix.** A new cluster's first contracts are placed by their hash and need no search. It could wait for the first contract that names a shard, and hold only such contracts. The log would have to record that it is still due.
