# On separate machines

## The questions

On one machine the routers share cores and a disk, and their links have no delay. So it cannot answer these.

1. **What does a zone's loss cost on the big night?** Three routers of eight cores stand in three zones that are 2 ms apart, there and back. The zone of the busiest shard's leader loses power in the second rush. The target is a p99 under 100 ms, a clean audit and no refusal.
2. **Does the cluster grow with its routers?** We want the highest rate with a p99 under 100 ms on three routers and on nine, with shards added while they trade. The target is 2.4 times, with no order refused for a new shard.

The first needs three machines for routers, and a few for venues and traders. The second needs six more.
