# One feed connection for a router

## The problem
Each replica of each shard had its own connection to each venue. A venue sends every connection a packet for every batch, about once a
millisecond, so the six shards of `ten-desks` cost a router 36 connections and up to 36,000 packets a second. A follower's rests saved its wake-ups,
but not the packets. Shards already asked only for their own contracts, so no update was decoded twice on a router.

## Options
| Option | Outcome |
|---|---|
| **One connection, read on one thread, with a queue to each shard** | Chosen. A lone shard reads it on its own thread, through the same queue. |
| A subscriber asks the venue for fewer, larger batches | Not built. It would make the simulated venue kinder, and a real one need not offer it. |
| Followers keep no books | Not built. A takeover would wait for snapshots of every contract, and reads would go back to the leader. |
| One log and one peer link for all of a router's shards | Not built. The log's threads take about 3% of a router at ten desks, and a shared log changes recovery and the stored format. Leaders are on different routers, so few messages would share a packet without waiting. |

## What it gave
On one machine, where packets are cheap, the routers gained nothing. With three shards, 450 orders and 200,000 updates a second on four crowded cores,
their shard and feed threads took 2,390 µs a parent against 2,280 before, and the venues 2,200 against 2,530 (one run each). A nap of 1 ms took the feed thread from 640 to
400 µs, and was not kept, since a leader's books would be older. The old code was not run again on separate machines, so the gain there is not measured by itself.

## What an update costs
Ten desks have 360,000 ladders, so nearly every update misses the cache. A shard now gets updates in batches, and reads the ladders of 64 before it changes
any. In a loop over those books, on a crowded machine:

| | ns an update |
|---|--:|
| One at a time | 237 to 331 |
| Two cache lines ahead, with a branch on the side | 109 to 161 |
| **Three lines, and no branch** | 76 to 104 |

## What failed
- **A table from the connection's keys to shards and books** cost a cache miss of its own, about 80 ns. The key is now worked out.
- **16,384 updates a turn** let a cold leader fall six seconds behind, until its queue overflowed. It is now eight times that.
- **The venues' TLS** took two thirds of their feed threads, because the quick compiler has no AES instructions. With BoringSSL such a thread went from 0.64 of a core to 0.28.

## A symbol that changes shards
The adapter's contract lets it serve a symbol only under its newest key. That was safe with a connection for each shard. On a shared one, a shard that
replays an old desk could ask last, and take the symbol from its new contract. So what comes under a key also goes to the symbol's earlier keys.

The price of sharing is that a gap, or one shard's overflow, empties that venue's books on all of the router's shards.
