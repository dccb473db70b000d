# The collector, and allocation

## The problem

The baseline ran ZGC with a heap that grew from 256 MB. Its peak had a needless election and a p99 of 1.5 s on a shared
machine ([baseline.md](baseline.md)), and ZGC had stalled the venues ([simulated-venue.md](simulated-venue.md)).

## Options

`router-only.yaml`, 12 s after 15 s of warm-up, with `gtd` orders cut to 2 to 6 s to shorten the run. One run each, on 32
AMD EPYC cores and JDK 17. Every heap is 2 GB and touched at the start.

| Collector | `timeToVenue` p50 | p99 | p99.9 | Leader's cores | Pauses at the peak |
|---|--:|--:|--:|--:|---|
| G1 | 1.60 | 4.23 | 12.2 | 1.25 | 12 to 19 ms, every 10 s |
| ZGC | 1.59 | 4.14 | 7.5 | 1.27 | not logged |
| Parallel, 4 threads, early tenuring | 1.58 | 4.31 | 22.5 | 1.23 | 17 to 24 ms, every 10 s |

The guess that ZGC itself was to blame was wrong: with a whole heap and warm code, it has the best tail. No collector
moves p99, because pauses take about 0.15% of the time.

## The choice

G1, narrowly. A killed ZGC router took 0.5 to 0.8 s to exit, against 0.1 to 0.2 s for a small serial one, which would
hold up the closing of its links; ZGC routers could not start at the peak on machines of 2 to 4 cores, though that was
before the warm-up; and on JDK 17 ZGC is not generational. With 8 cores or more and a need for p99.9, try ZGC.

The price of touching the heap is that a router holds 2.5 GB from the start.

## Shorter pauses

Once followers judge a leader by its pauses, their length sets the time to fail over. With 100,000 resting orders and its default goal, G1
paused for 40 to 125 ms, and once for 434. A prototype with a goal of 20 ms, which tenured after one collection, paused for 13 to 34 ms at a third of
the rate. ZGC stalled allocations at 2 GB. The goal is now 15 ms, with that tenuring and four threads. One router with 100,000 resting orders at the peak's
order rate, sharing four cores with the lab, then paused twice a second: 14 ms at the median and 48 at most, about 3% of the time as before. The longest pause of the
whole run was 96 ms.

## Allocation

A leader allocates about 110 MB a second at the peak, widely spread. No collector moved p99, so it was left.
A book's level is now one `long` in one array, since `Ladder.set` was the shard's hottest method and its time is cache
misses. It is still the hottest Java method, at 9% of the thread; the gain was not measured apart.

## Cost

| | Leader | Followers |
|---|--:|--:|
| The peak on routers of 4 cores (cores used, 18 s) | 1.44 | 0.86 |
| Idle, with 1,800 traders connected, just after a little trading | 0.07 | 0.03 to 0.06 |

## A floor under the young generation

In an overloaded `order-path` run the collector took 170 of the routers' 1,490 µs an order, half as much as all the shards' threads. Its log showed why.
A pause scans the old objects that have been written since the last, and a busy router writes much the same ones all the time. After 200 MB of allocation it scanned 28,000 cards, and after 800 MB 43,000.
So when a pause missed the goal of 15 ms, G1 shrank the young generation as far as 100 MB, and got more pauses that were hardly shorter. Most of what survived one collection also survived the next, and was copied twice.

The three routers of one cluster each had their own options, on 12 crowded Xeon cores at 5,000 orders a second. They allocated 11 to 12.5 GB each in the 50 s that were counted. The run was not audited, and the routers may not have led the same number of shards.

| Options | Pauses | In all, ms | Median | Longest |
|---|--:|--:|--:|--:|
| 0.6.0's | 94 | 2,423 | 22 | 74 |
| Survivors are old at once | 73 | 1,795 | 21 | 71 |
| That, with a young generation of at least 512 MB | 24 | 677 | 28 | 71 |

**512 MB was adopted, and then halved.** While a large book is placed, a sixth of all that is allocated survives, and a pause grows with the young generation.
In a `standing-book` run, two followers had different options. The machine was so starved that each router got about one core, and the run fell behind and failed its audit with 33,857 orders not ended. So only the ratios mean anything.

| Until 830 MB was live | Pauses | In all, ms | Median | Longest |
|---|--:|--:|--:|--:|
| 0.6.0's options | 65 | 6,618 | 93 | 204 |
| At least 512 MB, and survivors are old at once | 14 | 2,638 | 198 | 326 |

Followers stand for election after 40 ms or more of silence, so pauses twice as long are a poor price. **The floor is 256 MB,** which is about what G1 chooses by itself until it misses its goal. That size was not measured apart.

The floor is a size and not a share of the heap, since a quarter of a large heap would make long pauses. A heap of under 2 GB goes without it.

Turning off concurrent refinement was tried in another run, at 4,000 a second. It had nothing to save there, since refining took 2 µs an order until G1 missed its goal, and its options do not exist in JDK 25.
