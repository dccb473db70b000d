# Sharing a venue's limits among shards

## The problem
Each shard had an equal, fixed part of each limit. Traffic is uneven, so the busiest shard queued while the others left their parts unused.
On `busy-shard` in the simulator (seed 431), the p99 to done was 736 ms with four shards and 96 ms with one.

## Options
Only the last was built.

| Option | Why not, or why |
|---|---|
| One gateway for each venue | Every child would take another hop, and that gateway would need a failover of its own. |
| Leaders tell each other their demand, and each works out its rate | Two that see different figures exceed the limit together, so it needs leases. Demand is also hard to measure: an order that finds a venue busy goes elsewhere. |
| Each earns an equal part, and passes unspent messages to a shard whose bucket is lower | Chosen. Messages are moved and never made, so no partition or failover can exceed the limit. The buckets stay level, so each threshold on a bucket means what it does with one shard. |

A shard keeps 30% of its burst of messages, so its cancels and its next child never wait for another shard. A shard with no leader earns nothing.

## What went wrong
The first version shared the buckets and nothing else, and gained little.

| p99 to done in ms, seeds 431 and 432 | One shard | Four shards |
|---|--:|--:|
| Buckets shared | 143 and 104 | 636 and 329 |
| And the three changes below | 76 and 71 | 76 and 85 |

The planner changed between the rows, so compare only within one. The venues' records showed that the scarce thing was the 20 queries a second of two venues, and not their messages.

- Keeping 30% and one query left a shard with a burst of four almost nothing to give. It now keeps a query only while it has an urgent one waiting.
- All buckets were near empty, so their levels did not say who needed most. A shard with urgent messages waiting now reports a lower level than any other.
- A shard stopped sending children once its waiting queries would take a second at its own rate. It now goes by the desk's rate.

These three were not timed one by one.

`busy-shard` then ran once each way with the busy shard's leader killed, and 8,000 book updates a second. No message was refused for its rate.
In the simulator the p99 to done was 64 ms with four shards and 68 with one. On real processes, on five busy cores, it was 667 and 411, which misses the target of 1.25 times.

## A burst of resting orders
The rate is shared, but a shard can hold only its own part of the burst. Resting orders that find no room try again in rounds, and each round can spend only that part.
When 1,500 arrived in one instant at a limit of 100 a second, one shard of four placed 297 in 5 s, and a lone shard 502.
I first blamed the other shards' spare queries, and lowered what they keep. That gave 262, and was reverted.
With N shards, the first orders of a contract now try again N times in a round, for as long as that places any. Four shards then place over nine tenths of what one does.

## Redials at a venue that has too few sessions
The first try slowed the redials after any 10 s of failed logons. Two tests rightly failed: trading then resumed seconds late after a venue's outage.
A shard now slows down only while another shard is logged on there, which shows that the venue is up.
