# What an order costs, thread by thread

## The problem
Three routers spent over 1,000 µs of CPU on an order, where a skeleton with the same sockets and syncs spends about 100 at 10,000 orders a second, and 43 at 40,000.
This counts the threads that neither serve traders nor plan, and says what was done about each.

## Counts
`order-path` ran on three shards with both skews at 0.5, on 12 Xeon cores of a busy machine, early in 0.7.0's speed work. Each figure is for one order, summed over three routers, from one unaudited window of 16 s at 4,000 orders a second.
System calls and bytes are from a later run that was starved and refused a fifth of its orders, so they are low. Bytecodes were not counted.

| Threads | µs | Wake-ups | System calls | KB allocated | The least that they could take, estimated |
|---|--:|--:|--:|--:|---|
| Shards: three leaders and six followers | 587 | 1.35 | 2.2 | 70 | |
| Of that, the followers | About 220 | | | | 12 µs: `LedgerBenchmark` applies an order in 6 with warm caches and no positions |
| Logs | 87 | 1.29 | 0.4 | 1.4 | Their 0.75 syncs, at 140 µs each in a bare loop here |
| Archives | 78 | 0.09 | 0.1 | 5 | A few µs, to append the bytes |
| Optimising compilers | 120 | 0.06 | 3.4 | | 0, in the end |
| Collectors | 48, and 170 when overloaded | 0.05 | | | |
| Feeds | 46 | 0.49 | 2.7 | 0.3 | 2 µs, for five updates |
| Probes, clocks and heartbeats | 74 | 0.82 | 1.7 | 0.8 | They do not grow with the rate |
| The lab's load | 170 | 1.0 | | | A third of it is the kernel |
| The lab's venues | 326 | 1.3 | | | A quarter of it is the kernel |

At `desk-peak`, with a full leader, the routers took 6,060 µs an order: the shards 2,380, the API 1,200, the compilers 1,020, the logs 440, probes, clocks and heartbeats 540, and the archives 190.

## What we expected, and found
We expected encoding, the state hash and the standby to be large parts of a follower. In `order-path`, decoding is under 4% of its thread, and the hash has a thread of its own that takes 6 µs. The standby is 8% at `desk-peak`.
Applying commands is half of the thread, and positions are a third of that. The shards' hottest method is `HashMap.getNode`, at 5.5%, and the rest is spread as thinly. So the time is mostly cache misses, and no one cut was worth more than about 1% of the routers' CPU.

| Option | Verdict |
|---|---|
| [A floor under the young generation, and one copy of each survivor](collector-and-allocation.md#a-floor-under-the-young-generation) | Built. |
| [No second thread for sockets](second-thread.md#deleted-in-070) | Built. It took 5% at a crowded `desk-peak`. |
| [Commits between tasks](commits-between-tasks.md) | Built. It saves time and no CPU. |
| [Longer cycles](cycle.md#longer-cycles-tried-again-in-070) | Measured: at most 7%, for up to twice the median. |
| [Other options for the compiler](compiling.md#why-the-optimiser-is-still-busy-after-a-minute) | Measured, with no gain. |
| Followers take the leader's results | Not built. It would save at most 8%, and no replica would check the leader. |
| The archive gathers its keys in memory, and writes them sorted | Not built. Inserting them is 22% of the archive, or 1% of the routers, and they are what keeps a repeat from trading twice. |
| A filter before RocksDB for new keys | Not built. The lookup is about 2% of a leader. |
| A cheaper record in the venues | Not built. Its JSON is a tenth of their engines, and no other part of the lab's own code is larger. |

## Against 0.6.0
RESULTS
