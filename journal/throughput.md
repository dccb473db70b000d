# The whole order path's rate

## The problem

The aim was 20,000 parents a second on 12 cores with a p99 to done under 20 ms, 40,000 on 32, and 210 µs of router CPU a parent.
**All three are missed.** No run here had a p99 under 20 ms, and nor had the outbox.

Every row is **one run** of `order-path.yaml`, with both skews at 0.5, a ramp of 35 to 70 s, and 10 to 30 timed seconds. The machines were virtual,
on AMD EPYC hosts that had other tenants, and a run's p99 moved by a factor of two with those. So the figures show where the limits are, and rank
only designs that differ widely. Times are p50 / p99 to done in ms, and CPU is µs a parent.

| Cores | Parents a second | Shards | Commit | Done | Routers | Load | Venues | |
|--:|--:|--:|---|--:|--:|--:|--:|---|
| 8 | 6,000 | 2 | `d832f9a` | 9.8 / 34 | 648 | 108 | 168 | |
| 12 | 10,000 | 2 | `3cc572a` | 13 / 58 | | | | No pre-touch |
| 12 | 10,000 | | The outbox, next | 5.8 / 45 | | | | |
| 12 | 20,000 | 3 | `d832f9a` | 422 / 3,703 | 367 | 79 | 86 | None refused |
| 12 | 20,000 | 3 | `3cc572a` | 4,925 / 18,184 | 410 | 114 | 101 | No pre-touch; 28,038 refused |
| 32 | 20,000 | 4 | `3cc572a` | 14 / 80 | 602 | 103 | 177 | No pre-touch |
| 32 | 30,000 | 6 | `d832f9a` | 18 / 69 | 545 | 109 | 113 | None refused |
| 32 | 40,000 | 8 | `3cc572a` | Over 3 s | | | | Pre-touch; 150,000 refused; not audited |

`3cc572a` did not touch the heap at the start, and compiled more slowly than `d832f9a`. Both were [changed again](warm-up.md) afterwards.

## Where the time goes

At 20,000 a second on 12 cores, the routers' 367 µs were the shards 149, the API 110, the collector 42, the archive 24 and the log 16. With the lab, that is
10.6 cores, so threads wait for a core. The same work costs more where cores are free, as batches are then smaller.

The profile is flat. On a shard's thread, applying commands is 28%, sockets 9%, feeds 4%, and no Java method has over 6%: that one is `HashMap.getNode`, from twenty
callers. A quarter of the API's time is the kernel's sends, and a third of the load's is its sockets. A router allocates about 30 KB a parent, and no site has over 5%.
A [different layout of the data](data-layout.md) later shortened the pauses, but did not halve the cost.

Below saturation two things make the tail: the collector's pauses, and the archive's flushes.

## The collector

A pause took 10 to 25 ms whether the young generation was 100 MB or 1 GB. What it copies is the last second or so of finished orders and log entries. G1 takes a missed
goal as a reason to shrink the young generation, so on a slow or full machine it falls to 100 MB and pauses two to four times a second.

| At 6,000 a second on 8 cores | Done | Routers | Pauses |
|---|--:|--:|---|
| G1 with a goal of 15 ms (kept) | 9.8 / 34 | 648 | 9 to 21 ms, every 3 s |
| A young generation of 1 GB | 13 / 75 | 729 | 13 to 23 ms, every 6 s |
| At least 400 MB | 15 / 76 | 747 | 9 to 27 ms, every 3 s |
| The same, with less concurrent refinement | 15 / 86 | 736 | |
| A goal of 6 ms, down to 20 MB, tenuring at once | 36 / 250 | 808 | 5 to 23 ms, eight a second |
| Shenandoah | 18 / 83 | 762 | Short |

The first row's host was quieter: its load and venues cost a tenth less too. At 12,000 a second on 12 cores, beside a second cluster, ZGC gave 54 / 440. With naps of 1 ms,
Shenandoah gave 26 / 239, and G1 with 1 GB 28 / 140. With 400 MB, `standing-book` paused for 60 to 150 ms while its orders were placed, which is longer than
followers wait for a leader. So the settings stay.

A shard that holds over 2,000 finished orders now keeps each for 250 ms, not a second, and evicts 500 at a time. That leaves less to copy, and no long eviction on a
shard's thread. Its gain is not measured.

## The archive's flushes

Replicas store the same orders, so they fill their write-ahead logs together, and flush within 0.1 s of each other. For half a second the p99 went from about 20 ms
to 100. Flushes and compaction are now paced at eight times the rate of the rows, between 16 and 64 MB a second.

The first attempt changed nothing, and the files' times showed why: 34 MB was written in 0.2 s. The limiter had kept 41 MB of credit from its unlimited rate at opening, so a
store's first flush had never been paced. Its period is now 2 ms. That file then took 2.4 to 3 s, and left no spike. That run was slower throughout for other
reasons, so a gain in the whole p99 is not shown.

## API threads

A router has one for every two cores, up to four, because two did not hold `ten-desks` on a machine of 8 cores. Three routers that shared 8 cores, at 6,000 a second,
gave 15 / 53 and 728 µs with four each, and 17 / 52 and 697 with two. On a second machine four gave 40 / 129 and 812, which we first blamed on the threads. More threads cost
some CPU, so the lab tells each router its share of the cores.

In these runs the venues used only the quick compiler, and cost 240 to 260 µs a parent where they had cost 170 to 200. `rival/compare` gives them the optimising one.

## Batching at 20,000 a second

On 32 cores and 4 shards. At this rate a gap that follows the load is the fixed gap.

| | Done | Routers | Shards | Log | A leader's thread |
|---|--:|--:|--:|--:|--:|
| No gap and no naps | 18 / 81 | 662 | 286 | 53 | 92% |
| 2 ms and 0.4 ms, without pre-touch | 14 / 80 | 602 | 239 | 38 | 79% |
| The same with it, on a host that withheld a fifth of the CPU time | 32 / 161 | 635 | 247 | 32 | 80% |

## Still open

Past saturation the cluster does worse than level off. Orders in flight lengthen the pauses, late reports bring queries (0.2 a child, from 0.04), and the load repeats what
was refused. At 13,000 a second on 8 cores, 8,400 were served. These runs came before the last changes in [overload.md](overload.md).
