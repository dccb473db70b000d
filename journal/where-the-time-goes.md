# Where the time goes

**One thread sets the main job's tail.** In `big-night`'s rushes, the hot shard's leader is 93 to 98% busy while the routers use a third of the machine, and the slowest orders are those that queue for it.
The whole run's p99 is 2,054 ms, which is 24 times the limit of 85. The calm part and `desk-peak` are within 1.4 times their limits.
[Timings after less work](timings-after-less-work.md) has the same table after that thread was given less to do.

## The table

This is `fae38a0f` on real processes. **One virtual machine with 32 AMD EPYC cores** held the three routers, the venues and the load, and ran nothing else. All audits were clean.
Each figure is the median of three runs, so shares need not add up to 100. Counts of orders are the three runs' total. The machines here are threads, and the single requests are `ioc` orders.

| | `big-night`: calm | First rush | Rush with the leader's death | `desk-peak` |
|---|--:|--:|--:|--:|
| Timed seconds | 0 to 10 | 10 to 15 | 32 to 37 | 0 to 30 |
| `ioc` orders a second | 2,700 | 5,600 | 3,700 | 470 |
| **Time to done, ms: p50 / p90 / p99** | | | | |
| **Measured** | **21 / 40 / 75** | **367 / 1,609 / 2,927** | **55 / 1,098 / 1,220** | **20 / 41 / 86** |
| The limit | 15 / 33 / 62 | 23 / 55 / 117 | 17 / 38 / 81 | 16 / 36 / 75 |
| Times the limit | 1.4 / 1.2 / 1.2 | 16 / 29 / 25 | 3.2 / 29 / 15 | 1.3 / 1.1 / 1.1 |
| The worst run's p99 | 85 | 5,355 | 1,893 | 96 |
| **Phases, ms from when the order was due** | | | | |
| Acknowledged | 4.5 / 7.2 / 20 | 305 / 1,564 / 2,884 | 14 / 1,026 / 1,100 | 2.5 / 4.2 / 8.6 |
| First child at its venue, if it had one | 3.8 / 6.5 / 22 | 26 / 1,185 / 2,420 | 12 / 1,021 / 1,105 | 2.0 / 3.6 / 8.3 |
| A venue's last answer | 9.6 / 26 / 62 | 37 / 1,206 / 2,451 | 31 / 1,053 / 1,182 | 8.9 / 30 / 76 |
| From that answer until the trader hears | 9.6 / 17 / 29 | 21 / 42 / 68 | 19 / 62 / 136 | 9.2 / 18 / 26 |
| **Threads, %: computing / kernel / disk / runnable / idle** | | | | |
| **Hot shard's leader** | 70 / 13 / 0 / 0 / 16 | **93 / 5 / 0 / 0 / 2** | **90 / 3 / 0 / 0 / 7** | 66 / 17 / 0 / 0 / 17 |
| Its second thread, for sockets | 6 / 21 / 0 / 23 / 50 | 4 / 10 / 0 / 16 / 70 | 4 / 6 / 0 / 10 / 80 | 7 / 22 / 0 / 19 / 52 |
| Its followers | 19 / 8 / 0 / 7 / 66 | 19 / 3 / 0 / 5 / 73 | 18 / 4 / 0 / 6 / 71 | 18 / 8 / 0 / 8 / 66 |
| Its log syncs | 2 / 6 / 9 / 10 / 73 | 1 / 2 / 2 / 5 / 90 | 1 / 2 / 2 / 5 / 91 | 3 / 10 / 10 / 14 / 63 |
| Other shards' leaders | 51 / 18 / 0 / 1 / 31 | 52 / 16 / 0 / 2 / 32 | 46 / 15 / 0 / 3 / 37 | None |
| API, four on each router | 13 / 7 / 0 / 5 / 75 | 16 / 7 / 0 / 5 / 72 | 17 / 8 / 0 / 5 / 71 | 5 / 2 / 0 / 5 / 89 |
| Feeds | 6 / 7 / 0 / 5 / 83 | 5 / 6 / 0 / 5 / 84 | 5 / 6 / 0 / 5 / 84 | Read by the shard |
| Audit trail | 21 / 2 / 0 / 3 / 73 | 34 / 2 / 0 / 3 / 61 | 30 / 1 / 1 / 3 / 65 | 7 / 1 / 0 / 1 / 91 |
| Compiler (C2) | 21 / 1 / 0 / 2 / 77 | 22 / 1 / 0 / 3 / 74 | 35 / 1 / 0 / 1 / 63 | 13 / 0 / 0 / 1 / 86 |
| Collector's workers | 1 / 0 / 0 / 0 / 99 | 2 / 0 / 0 / 0 / 98 | 2 / 0 / 0 / 0 / 97 | 0 / 0 / 0 / 0 / 100 |
| Cores that all routers used | 9.9 | 10.5 | 8.3 | 3.9 |
| **The slowest 1%: orders with this chief cause (its share of their time)** | Of 813 | Of 838 | Of 556 | Of 422 |
| **A queue for the leader's thread** | 112 (24%) | **838 (99%)** | **555 (93%)** | 4 (13%) |
| More work: trips to venues | 326 (32%) | 0 | 0 (3%) | 270 (43%) |
| Waiting for other orders | 240 (25%) | 0 (1%) | 1 (1%) | 11 (3%) |
| Waiting for size to appear | 46 (8%) | 0 | 0 | 100 (29%) |
| A fault: a venue's late or lost message | 89 (10%) | 0 | 0 (1%) | 37 (11%) |
| A fault: no leader | 0 | 0 | 0 (0%; 5% in one run) | 0 |
| Their mean rounds, and all orders' | 4.1 and 1.1 | 0.9 and 1.1 | 4.9 and 1.2 | 12.8 and 1.3 |

## What stands in the way of twice the limit

- **The hot leader's computing, in both rushes.** It is idle for 2% of the first, and waits for neither a core nor a disk. That rush lasts 5 s, and its p99 to an acknowledgement is 2.8 to 5.3 s.
  If they are served in turn, the thread was offered about 1.6 to 2.1 times what it could do. So each order must cost it less than half, or its work must be shared. The routers used only 10.5 of the 32 cores.
- **Not the leader's death itself.** The longest gap in acknowledgements was 85 to 114 ms. The delay of a second is the same queue.
- **Not the disk, the network or the collector.** In the first rush the leader spends 5% of its time in the kernel, its log is on disk for 2%, and the collector works for 2%.
- **Next comes the routing.** With free CPU the first rush still has a p99 of 117 ms, and 627 of its 838 slowest orders chiefly wait for other orders. A faster leader alone cannot reach the target of 100 there.
- **`desk-peak` is within the aim.** Its slowest orders take 13 rounds, so only fewer rounds and shorter waits for size will shorten its tail.

## How it was counted

```sh
./crossvenue run scenarios/big-night.yaml --set durationSec=42 --seed 650101 --out runs/night
./crossvenue breakdown runs/night --parts 0..10,10..15,32..37
./crossvenue run scenarios/desk-peak.yaml --set durationSec=30 --seed 650101 --out runs/peak
./crossvenue breakdown runs/peak
```

**The limit** is the same commands with `sim` for `run`, on the same seeds, at `00b5aadc`. There, computing takes no time, a hop takes 30 to 90 µs and a sync 120 to 300. The venues' latencies and faults are the same.
It keeps today's routing and batching, so it is the least that faster code could give, and other routing could go lower. About 7 ms from a venue's last answer until the trader hears remain there too, since that phase includes the venue's latency.

**The hardware would allow that limit.** An earlier experiment, on 12 Xeon cores, timed a skeleton with only an order's I/O: 1,800 sockets, forwarding, two synced quorum commits and two children.
It took 0.6 ms (p50) and 0.36 cores at 667 orders a second, and 3.4 ms and one core at 10,000. The routers use ten times that CPU or more: 2,808 µs an order in `big-night` and 5,884 in `desk-peak`, feeds included.

**Threads** come from `/proc`: `schedstat` for the time running and runnable, and `stat` for the kernel's part. Sending is within the kernel's part, with receiving and waking other threads, and was not separated from them.
Time on disk is the share of ten looks a second that found a thread in uninterruptible sleep, so it is good to a few points. CPU that the host withheld is not a row. Each cell covers its whole span, and not only the time until 90% of its orders had ended.

**Causes** come from the traders' and the venues' records. Trips and faults are read directly. Time with no child at a venue is [divided by estimate](../docs/benchmarks.md#where-the-time-goes), and the leader's queue includes the front and the commit.
That estimate cannot move the rushes' result, because their orders were late before they were acknowledged.

## Every run

0.6.0 (`4ab8474e`) and `fae38a0f` took turns, the older first. No run was repeated or left out, and all twelve audits were clean. Times are to done, over all timed seconds. A refused order lasts until the run's end.

```text
                  big-night                                           desk-peak      Withheld by
Seed    Code      p50/p90/p99    p99 of the three parts  Refused      p50/p90/p99    the host, s
650101  0.6.0     30/777/4711    99   6742   877              21      20/41/97                37
        fae38a0f  28/774/2966    73   5355   897              11      20/42/96                 8
650102  0.6.0     26/577/1583    75   2453   546               2      21/44/96                53
        fae38a0f  28/927/1805    75   2819  1893               4      20/41/86                22
650103  0.6.0     43/1311/50910  131  51449 1442          10,043      21/43/95               507
        fae38a0f  28/1030/2054   85   2927  1220               4      20/41/86                 5
```

`desk-peak` refused nothing, and under 2 s of each turn's withheld CPU fell in it. The code between the two versions has no work on speed, and **these runs show no difference between them.** The host withheld more from 0.6.0 in every pair.
In the two quieter pairs, each version had the lower p99 in `big-night` once.

## Choices and surprises

- **No profiler, and no new metric in the router.** `/proc` and the records already held all but the time on disk, so the routers are unchanged and 0.6.0's orders could be measured too. In a small trial, recording the threads took 0.05 of a core.
- **The audit joins the records.** `breakdown` runs it again and listens, in place of a second reader.
- **A shard's name was on more than one thread.** Linux gives a native thread the name of the one that started it, which diluted the shards' means in a trial. Only the busiest of that name now counts.
- **The leader is 83% busy when calm,** and just as busy in `desk-peak`. So how busy it is says little about its spare capacity until it is full.
- **Not explained:** the leader's second thread is runnable for up to 23% of its time, although cores are free. It was in use in every part, even at `desk-peak`.
