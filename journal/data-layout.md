# Laying data out for the collector

## The problem

The [highest rate](throughput.md) had a flat profile, and a tail made of G1's pauses. The aim was 20,000 parents a second on 12 cores with a
p99 under 20 ms, at 210 µs of router CPU a parent. **Both are still missed.** At a rate that the machine can hold, pauses are now shorter and rarer.

## What survived a collection

We first guessed log entries and finished orders, and moved those into large arrays. Copying took a third less time, but 7 to 9 MB still survived. A profiler's live
samples told nothing. What worked was a heap dump without a collection (`GC.heap_dump -all`), in which young objects have the high addresses. Each was charged
to the old object that held it. That was one shard at 3,500 parents a second, with a young generation of 300 MB.

| Held by | Objects | Now |
|---|--:|---|
| Log entries | One array each | Arrays of 2 MB, which G1 never moves (`EntrySlabs`) |
| Finished orders | Two each, in each ledger | The same (`EndedOrders`). A snapshot copies their bytes, where it had unpacked and encoded each. |
| Orders that wait for the archive | Dozens each | Their bytes, keys and five numbers (`PackedOrder`) |
| Spent claims, until their book was next used | 59,500 | Dropped 256 children later (`ClaimSweep`): 3,700 |
| Saved FIX sessions | 14,500 | A save shares what has not changed: 6,700 |
| The archive's names, made anew for each index | 7,700 | Carried on |
| Each FIX session's last 64 keys | Up to 11,800 | Text in one array (`RecentKeys`) |

The last four rows took two routers from 129,000 and 121,000 objects to 31,000 and 40,000.

The arrays are on the heap and are never written over. So any thread may read one, a ledger's copy shares them, and nothing is freed by hand.
Memory off the heap would have needed counts of its readers, and was not built.

## Measured

`order-path.yaml` with both skews at 0.5, a ramp of 55 to 70 s, and 20 to 25 timed seconds. Each row is **one run**, on virtual AMD EPYC machines, and passed the lab's audit.
The newer commits hold other work too, on the API and the feeds. Times are p50 / p99 to done in ms, and CPU is the routers' µs a parent.

| Cores | Parents a second | Shards | Commit | Done | CPU | A router's median pause |
|--:|--:|--:|---|--:|--:|---|
| 8 | 8,000 | 2 | `c728f146` | 24 / 122 | 594 | 14 ms, every 1.7 s |
| 8 | 8,000 | 2 | `e182cd5f` | 10 / 23 | 534 | 7 ms, every 7 s |
| 12 | 10,000 | 2 | `c728f146` | 17 / 125 | 621 | 12 to 14 ms, every 1.5 to 3 s |
| 12 | 10,000 | 2 | `d40302e6` | 10 / 25 | 575 | 7 to 10 ms, every 5 s |
| 12 | 12,000 | 3 | `5d040667` | 11 / 33 | 569 | 8 to 9 ms, every 5 s |
| 12 | 13,000 | 2 | `d40302e6` | 32 / 3,980; 4,837 refused | 515 | 9 to 11 ms |
| 12 | 16,000 | 3 | `5d040667` | 16 / 50 | 445 | 8 to 9 ms, every 4 s |
| 12 | 20,000 | 4 | `5d040667` | 62 / 19,378; 58,821 refused | 413 | 10 to 12 ms, every 1.5 to 2 s |

The machines vary: `c728f146` once held 10,000 at a p99 of 18 to 24 ms. In two more pairs on 8 cores the host was slower, and both sides were overloaded. The new one
served 7,000 and 6,850 a second, against 6,190 and 5,830. A further run of it, with a profiler, was overloaded too.

`LedgerBenchmark` takes 3.2 to 3.5 µs a parent, from 4.4 to 4.9.

On `standing-book` what survives is the resting orders and their indexes, so it gained little. One router's median pause was 17 ms, against 16. The peak did not gain either. Three
pairs on a full machine of 8 cores had p99s of 87, 74 and 138 ms, against 77, 76 and 118. The newer routers were compiling more, and we did not find why.

## Other designs

| Design | Result |
|---|---|
| The compiler's own traps and inlining | Three routers of one cluster had different options, and so the same traffic. API and follower threads saved 3 to 4%, too little for the cost to [takeovers](warm-up.md). |
| Entries 3 ms apart and turns 0.8 ms, from 8,400 a second | At 20,000 a second beside a second cluster, a median of 36 ms on three shards, against 918. On two it was 50 either way. All four runs refused orders. Not kept, since it adds to a median that is already half of the aim. |
| A young generation of at least 300 MB | On `standing-book`, half as many pauses or fewer, but the longest went from 114 to 155 ms, and there was an election. |
| A goal of 25 ms for pauses | There, nearly as many pauses, and longer. |
| The leader neither decoding its own entries nor packing twice | Not built. Each is about 2% of the shards' time. |

## What is left

A ledger's work on a parent takes 3 µs with warm caches, and about 10 on a router. From 12,000 to 20,000 parents a second, the shards' threads went only from 3.0 cores to 3.8.
So we think that most of their cost goes with turns and not with orders: system calls, wake-ups, and the cold caches after each. No layout of the data would remove that.
The run at 13,000 had two stalls of seconds while RocksDB was flushing and compacting. We did not establish that as their cause.

## The whole, afterwards
Eight machines of 8 cores each ran `c728f146` and `38ea03c2`, in varied order.

| | `c728f146` | `38ea03c2` |
|---|--:|--:|
| `order-path` at 4,000 a second: p99 to done, median and range, ms | 33 (14 to 84) | 36 (21 to 96) |
| A bystander's p99 acknowledgement beside 2,000 amendments a second | 36 (15 to 84) | 42 (10 to 102) |
| The same beside an order with 60,000 fills | 27 (24 to 52) | 40 (31 to 50) |

So at that rate nothing was gained, and the last row got worse on seven machines of the eight. We did not find why. Two single runs of it on other such machines gave 63 and 73 ms.
