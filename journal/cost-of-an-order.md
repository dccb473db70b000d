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
`853b3236`, which has all of 0.7.0's speed work up to then, took turns with `4ab8474e` on one virtual machine with 32 AMD EPYC cores. `order-path` had cores 0 to 11, and `desk-peak` ran beside it on 16 to 27, for 35 timed seconds.
After 30 s of warm-up, `order-path` rose in steps of 10 s, which is shorter than the 30 s that the target names. No run was left out, and **all twelve audits were clean.**
Each cell has the p50 / p99 to done in ms, and the routers' µs for each order offered. "Withheld" is how long the machine's cores waited for the host's.

| Seed | Code | 4,000 a second | 6,000 | 8,000 | 10,000 | 12,000 | Refused; elections | Withheld, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 690101 | 0.6.0 | 29 / 130 | 49 / 153; spoilt | 3,002 / 11,969; 1,116 | | | 31,384; 2 | **46** |
| | Now | 10 / 39 | 12 / 40; 1,064 | 15 / 50.4; 853 | 33 / 139; 724 | 115 / 8,107; 632 | 3,880; 1 | 2 |
| 690102 | 0.6.0 | 22 / 111 | 50 / 1,315; 1,354 | 257 / 13,143; 1,109 | | | 20,662; 1 | **15** |
| | Now | 10 / 27 | 12 / 35; 1,068 | 12 / 48; 829 | 19 / 83; 710 | 26 / 128; 630 | 0; 0 | 1 |
| 690103 | 0.6.0 | 14 / 59 | 30 / 123; 1,406 | 60 / 247; 1,082 | | | 0; 0 | 1 |
| | Now | 10 / 26 | 11 / 34; 1,055 | 13 / 48; 840 | 18 / 83; 703 | 29 / 111; 629 | 0; 0 | 3 |

CPU was summed over live threads, so it is spoilt where the rehearsal's thread ended within a step. That is so for most runs at 4,000.

| `desk-peak` | Code | To a venue, p50 / p99 | To done, p50 / p99 / p99.9 | Routers' cores | `ioc` size filled | Surplus, cents | Children; messages an order |
|---|---|--:|--:|--:|--:|--:|--:|
| 690101 | 0.6.0 | 5.2 / 31 | 31 / 132 / 592 | 4.60 | 92.7% | 2.416 | 2.81; 3.64 |
| | Now | 2.2 / 15 | 21 / 87 / 485 | 3.95 | 92.4% | 2.421 | 2.11; 2.70 |
| 690102 | 0.6.0 | 4.1 / 24 | 27 / 121 / 524 | 4.63 | 94.1% | 2.375 | 2.93; 3.79 |
| | Now | 2.1 / 17 | 21 / 85 / 626 | 3.90 | 94.2% | 2.406 | 2.16; 2.77 |
| 690103 | 0.6.0 | 2.8 / 24 | 23 / 112 / 450 | 4.18 | 93.2% | 2.407 | 2.87; 3.72 |
| | Now | 2.0 / 18 | 20 / 91 / 560 | 3.76 | 92.9% | 2.385 | 2.12; 2.75 |

**Only seed 690103 is a fair pair,** since the host withheld much more from 0.6.0's other runs. No `desk-peak` run refused an order.

- **The rate about doubled.** The p99 stayed under 50 ms at 6,000 a second in all three runs, and at 8,000 in two. 0.6.0 missed it at 4,000, so its own limit was not found. The outbox was not run.
- **CPU for each order fell to 0.75, which misses the target of 0.5.** At 6,000 a second, 313 of the 351 µs saved were the audit trail's. The shards' threads fell from 540 to 497, and the logs rose from 56 to 76, as a router with room makes more entries.
- **The collector's CPU did not fall.** It was 37 µs against 17 at 6,000 a second, and 18 in both at 8,000. So these runs show no gain from its new options, which were chosen on overloaded cores.
- **`desk-peak` took 0.90 of the cores, which misses 0.75.** Its median to a venue fell from 2.8 ms to 2.0.
- At 12,000 a second the routers and the lab used 10 of the 12 cores. One run had an election and refused orders there.

## A second look, outside the API

These are shares of the routers' samples, from one profile of each on 12 Xeon cores, about 50 s after the start. `order-path` had 3,000 orders a second on three shards. `big-night` had 2,000 and was overloaded. In `desk-peak`, each router had another collector.

| Threads, % | `order-path` | `desk-peak` | `big-night` |
|---|--:|--:|--:|
| Leaders | 24 | 16 | 16 |
| Followers | 16 | 12 | 9 |
| The API | 16 | 16 | 26 |
| The optimising and quick compilers | 13 | 22 | 24 |
| The rehearsal | 4 | 16 | 4 |
| Logs; archives | 7; 5 | 2; 2 | 1; 2 |
| Probes, clocks and heartbeats | 4 | 7 | 4 |
| The state's hash | 0.3 | 0.6 | 2 |

**A run's first minutes mostly measure its start.** In `desk-peak`, over a third of the CPU is compiling and the followers' [later rehearsals](warm-successor.md), which buy a quick takeover and then end. They were left alone, and a run of several minutes was not measured.

The ledger is about 40% of a follower in `order-path`, and positions are a third of that. Two costs stood out in `big-night`, and each was timed alone on one thread.

| Change | Before | After |
|---|--:|--:|
| **The state's hash encodes only the rows that have changed.** Each replica had encoded every session's and contract's row each second, into buffers that G1 treats as huge. These are 10,000 rows, of which 300 changed. | 6.5 ms; 1.8 MB | 0.3 ms; 0.5 MB |
| **A merged book has a binary form between routers.** This is one of 180 levels, there and back. The big night reads 1,000 a second, though not all cross between routers. | 125 µs; 99 KB | 20 µs; 28 KB |

Three smaller changes were not timed. Contracts' rows are listed from an array (`RowsByContract`), where two linked maps had been 60% of the 3 ms for which a shard stopped each second. Position rows are written through one buffer, which was 3% of what shards allocated.
And `NettyLoop` looks the threads' bean up once, which was a sixth of the heartbeats' thread while a router was late.

Not built, since each is about 1% of the routers or less: a kept digest for orders' tags, binary pings, summing executions as they are archived, and a cheaper record in the venues.

| Target | 0.6.0 | Now | Designs measured |
|---|--:|--:|---|
| Two followers: 100 µs an order | About 240 | **Missed.** 390 in the profile above, on slower and crowded cores. It was not timed beside 0.6.0. | Rows that are [patched](adopting-results.md), and followers that only append, which as a stub saved 13% of the routers. |
| Routers' CPU for an order: 0.5 | 1 | **Missed.** It was 0.75 before these changes, which do little for `order-path`. | Longer cycles, and [six collectors](collector-and-allocation.md#six-collectors-on-the-big-night). |
| `desk-peak`'s cores: 0.75 | 1 | **Missed.** It was 0.85 to 0.90 before these changes. | No second thread, and other collectors. |
