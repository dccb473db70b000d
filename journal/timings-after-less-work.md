# Timings after less work

[One thread set `big-night`'s tail](where-the-time-goes.md), so it was given less to do: [one look for each plan](one-look.md), [adopted results](adopting-results.md) and [only sure size in a crowd](sure-size-in-crowds.md).
This times them together, at `c2b7dceb`, against 0.6.0 (`4ab8474e`).

**`big-night`'s p99 is now 158 ms (135 to 259), and no order was refused.** That misses the target of 100, and the hot leader is still full in the first rush.
In the one pair of runs from which the host withheld little CPU, the p99 fell from 2,053 ms to 259. `desk-peak`'s times hardly changed.

## Method

The two versions took turns, the older first, on **one virtual machine with 32 AMD EPYC cores**. It held the three routers, the venues and the load, and ran nothing else.
Each turn ran these commands, and each pair of turns had a fresh seed. 0.6.0 has no `breakdown`, so the newer code read its folders.

```sh
./crossvenue run scenarios/big-night.yaml --set durationSec=42 --seed 660301 --out runs/night
./crossvenue run scenarios/desk-peak.yaml --set durationSec=30 --seed 660301 --out runs/peak
./crossvenue breakdown runs/night --parts 0..10,10..15,32..37
./crossvenue breakdown runs/peak
```

## Every run

No run was repeated or left out, and **all twelve audits were clean.** Times are ms to done for `ioc` orders, and a refused order lasts until the run's end. Surplus is in cents for each `ioc` contract ordered.
"Withheld" is how long the machine's cores waited for the host's during the whole turn, which used 2,060 to 2,250 s of CPU. By `/proc/stat`, at most about 1 s of it fell in `desk-peak`.

| `big-night` | Code | p50 / p90 / p99 | p99 of the three parts | Refused | `ioc` size filled | Surplus | Children an order | Withheld, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| 660301 | 0.6.0 | 27 / 449 / 49,199 | 81 / 49,677 / 629 | 8,739 | 90.4% | 2.479 | 1.463 | **43** |
| | Now | 23 / 63 / 158 | 70 / 176 / 229 | 0 | 95.3% | 2.586 | 1.460 | 3 |
| 660302 | 0.6.0 | 27 / 873 / 2,053 | 78 / 2,863 / 1,559 | 3 | 94.8% | 2.611 | 1.571 | 8 |
| | Now | 23 / 58 / 259 | 76 / 114 / 406 | 0 | 92.4% | 2.473 | 1.529 | 12 |
| 660303 | 0.6.0 | 26 / 621 / 1,373 | 116 / 2,103 / 662 | 0 | 92.2% | 2.635 | 1.391 | **56** |
| | Now | 23 / 62 / 135 | 71 / 161 / 204 | 0 | 95.1% | 2.644 | 1.417 | 9 |
| Median | 0.6.0 | 27 / 621 / 2,053 | 81 / 2,863 / 662 | 3 | 92.2% | 2.611 | 1.463 | 43 |
| | Now | 23 / 62 / 158 | 71 / 161 / 229 | 0 | 95.1% | 2.586 | 1.460 | 9 |
| Worst | 0.6.0 | 27 / 873 / 49,199 | 116 / 49,677 / 1,559 | 8,739 | 90.4% | 2.479 | 1.571 | 56 |
| | Now | 23 / 63 / 259 | 76 / 176 / 406 | 0 | 92.4% | 2.473 | 1.529 | 12 |

| `desk-peak` | Code | p50 / p90 / p99 | Refused | `ioc` size filled | Surplus | Children an order |
|---|---|--:|--:|--:|--:|--:|
| 660301 | 0.6.0 | 20 / 41 / 95 | 0 | 95.1% | 2.436 | 3.061 |
| | Now | 20 / 41 / 88 | 0 | 94.3% | 2.439 | 3.103 |
| 660302 | 0.6.0 | 20 / 41 / 91 | 0 | 95.3% | 2.454 | 3.026 |
| | Now | 19 / 40 / 89 | 0 | 94.3% | 2.421 | 3.106 |
| 660303 | 0.6.0 | 22 / 43 / 96 | 0 | 94.9% | 2.478 | 3.089 |
| | Now | 20 / 42 / 93 | 0 | 95.0% | 2.434 | 3.126 |
| Median | 0.6.0 | 20 / 41 / 95 | 0 | 95.1% | 2.454 | 3.061 |
| | Now | 20 / 41 / 89 | 0 | 94.3% | 2.434 | 3.106 |
| Worst | 0.6.0 | 22 / 43 / 96 | 0 | 94.9% | 2.436 | 3.089 |
| | Now | 20 / 42 / 93 | 0 | 94.3% | 2.421 | 3.126 |

- **Only seed 660302 is a fair pair in `big-night`.** The host withheld much more from 0.6.0's other two runs, so nothing is concluded from them or from the 8,739 refusals.
  [Three quiet earlier runs](where-the-time-goes.md#every-run) of code without these changes had p99s of 1,805 to 2,966 ms, which agrees with the fair pair.
- **The speed may cost some fills.** The fair pair lost 2.4 points of filled size and 5% of its surplus. One pair cannot tell that from chance, since the newer code's own runs differ by 2.9 points.
  In `desk-peak`, two pairs lost 0.8 and 1.0 points, and all three sent 1 to 3% more children. Its p99 was 2 to 7 ms lower, which is about the spread between runs.

## Where the time goes now

This is `c2b7dceb`. Each figure is the median of three runs, so shares need not add up to 100. Counts of orders are the three runs' total. The rows are [counted as before](where-the-time-goes.md#how-it-was-counted).
**The limit was not simulated again.** It is the earlier one, with the earlier routing and other seeds. The rules for crowds have probably lowered it in the rushes, which would make the ratios there too kind.

| | `big-night`: calm | First rush | Rush with the leader's death | `desk-peak` |
|---|--:|--:|--:|--:|
| Timed seconds | 0 to 10 | 10 to 15 | 32 to 37 | 0 to 30 |
| `ioc` orders a second | 2,700 | 5,600 | 3,700 | 470 |
| **Time to done, ms: p50 / p90 / p99** | | | | |
| **Measured** | **19 / 39 / 71** | **41 / 102 / 161** | **28 / 108 / 229** | **20 / 41 / 89** |
| The earlier limit | 15 / 33 / 62 | 23 / 55 / 117 | 17 / 38 / 81 | 16 / 36 / 75 |
| Times that limit | 1.3 / 1.2 / 1.1 | 1.8 / 1.9 / 1.4 | 1.6 / 2.8 / 2.8 | 1.3 / 1.1 / 1.2 |
| The worst run's p99 | 76 | 176 | 406 | 93 |
| **Phases, ms from when the order was due** | | | | |
| Acknowledged | 4.1 / 6.1 / 21 | 10 / 55 / 91 | 6.8 / 53 / 136 | 2.4 / 4.0 / 8.0 |
| First child at its venue, if it had one | 3.4 / 5.4 / 22 | 9.4 / 54 / 95 | 5.6 / 50 / 134 | 2.0 / 3.5 / 10 |
| A venue's last answer | 9.1 / 25 / 59 | 21 / 77 / 139 | 13 / 75 / 190 | 8.8 / 30 / 79 |
| From that answer until the trader hears | 9.0 / 17 / 28 | 15 / 29 / 44 | 12 / 30 / 63 | 9.0 / 17 / 26 |
| **Threads, %: computing / kernel / disk / runnable / idle** | | | | |
| **Hot shard's leader** | 56 / 22 / 0 / 0 / 21 | **90 / 8 / 0 / 0 / 3** | **80 / 10 / 0 / 0 / 11** | 62 / 18 / 0 / 0 / 19 |
| Its second thread, for sockets | 1 / 6 / 0 / 7 / 86 | 6 / 15 / 0 / 19 / 62 | 4 / 11 / 0 / 15 / 71 | 6 / 21 / 0 / 19 / 54 |
| Its followers | 17 / 8 / 0 / 8 / 67 | 21 / 5 / 0 / 6 / 68 | 21 / 7 / 0 / 7 / 66 | 19 / 8 / 0 / 7 / 65 |
| Its log syncs | 2 / 6 / 10 / 9 / 72 | 1 / 4 / 4 / 7 / 84 | 1 / 4 / 9 / 7 / 79 | 3 / 10 / 11 / 15 / 60 |
| Other shards' leaders | 41 / 21 / 0 / 3 / 36 | 44 / 19 / 0 / 3 / 36 | 39 / 16 / 0 / 4 / 40 | None |
| API, four on each router | 12 / 7 / 0 / 5 / 77 | 14 / 7 / 0 / 5 / 73 | 17 / 8 / 0 / 4 / 70 | 5 / 2 / 0 / 5 / 88 |
| Feeds | 5 / 7 / 0 / 5 / 83 | 5 / 5 / 0 / 5 / 85 | 4 / 6 / 0 / 5 / 85 | Read by the shard |
| Audit trail | 20 / 2 / 0 / 3 / 75 | 39 / 2 / 0 / 3 / 56 | 35 / 2 / 0 / 3 / 61 | 8 / 1 / 0 / 1 / 90 |
| Compiler (C2) | 20 / 1 / 0 / 2 / 77 | 24 / 1 / 0 / 2 / 73 | 39 / 0 / 0 / 1 / 59 | 13 / 1 / 0 / 1 / 85 |
| Collector's workers | 1 / 0 / 0 / 0 / 99 | 1 / 0 / 0 / 0 / 98 | 2 / 0 / 0 / 0 / 98 | 0 / 0 / 0 / 0 / 100 |
| Cores that all routers used | 9.0 | 10.3 | 8.6 | 4.0 |
| **The slowest 1%: orders with this chief cause (its share of their time)** | Of 811 | Of 843 | Of 557 | Of 423 |
| **A queue for the leader's thread** | 85 (20%) | **704 (63%)** | **497 (68%)** | 1 (12%) |
| More work: trips to venues | 365 (34%) | 60 (17%) | 7 (5%) | 278 (46%) |
| Waiting for other orders | 186 (24%) | 44 (12%) | 25 (7%) | 18 (3%) |
| Waiting for size to appear | 74 (11%) | 6 (2%) | 21 (3%) | 93 (27%) |
| A fault: a venue's late or lost message | 101 (10%) | 29 (6%) | 3 (2%) | 33 (12%) |
| A fault: no leader | 0 | 0 | 4 (10%) | 0 |
| Their mean rounds, and all orders' | 3.7 and 1.1 | 4.9 and 1.2 | 3.3 and 1.2 | 10.6 and 1.3 |

## What stands in the way

- **Still the hot leader's computing.** It is idle for 2 or 3% of the first rush in every run, and waits for neither a core nor a disk. Its queue is now about 90 ms at the p99, where it was seconds.
  So it only just keeps up, and a larger rush or a slower core would probably bring the seconds back. The routers use 10 of the 32 cores.
- **The rush with the leader's death is now the slowest part,** at 204 to 406 ms, and the only one over twice the earlier limit. Having no leader is 6 to 13% of its slowest orders' time, and the queue is 65 to 85%.
  The compiler is busiest then. The new leader may be running cold code, but that was not tested.
- **Then the routing.** Trips to venues and waits for other orders are 29% of the slowest orders' time in the first rush, and 58% when calm.
- **Not the disk, the network or the collector.** In the first rush the leader spends 8% of its time in the kernel, its log is on disk for 4%, and the collector works for 1%.
- **`desk-peak` is as it was.** Its slowest orders take 11 to 14 rounds, so only fewer rounds and shorter waits for size will shorten its tail.
