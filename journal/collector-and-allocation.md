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

## Six collectors on the big night

Each router paused for 13 to 33 ms about every 1.4 s in `big-night`'s rush, and we guessed that this was much of the tail's gap from the simulator. **It is not.** Collectors that never pause did no better, because they slow the full leader.

Each row is one run of `f89df968` on 32 EPYC cores, with seed 690510 and a heap of 2 GB. `big-night` had 22 cores, and ended after its first rush. `desk-peak` ran beside it on the other ten, for 32 timed seconds.
All twelve audits were clean, and no order was refused. Times are in ms, and CPU is three routers' µs for an order. Pauses are each router's, over 20 s.

| `big-night` | Withheld, s | p99 to done: all; calm; rush | Calm p99 to an acknowledgement | CPU | Pauses; their median; in all |
|---|--:|--:|--:|--:|--:|
| 17, G1 as it is | **46** | 91; 76; 98 | 17 | 2,269 | 10 to 12; 12 to 13; 124 to 174 |
| 17, G1 with a young generation of 900 MB | 3 | 86; 69; 93 | 11 | 2,132 | 3 or 4; 18 to 21; 59 to 75 |
| 17, ZGC | 6 | 97; 75; 105 | 14 | 2,395 | None over 1 ms |
| 17, Shenandoah | **41** | 178; 73; 191 | 16 | 2,427 | None over 1 ms |
| 25, G1, compact headers | 2 | 201; 72; 226 | 13 | 2,050 | 7 or 8; 13 to 14; 90 to 110 |
| 25, generational ZGC, compact headers | **26** | 1,189; 78; 1,387 | 17 | 2,433 | None over 1 ms |

| `desk-peak` | Withheld, s | To done, p50 / p99 | To a venue, p99 | CPU |
|---|--:|--:|--:|--:|
| 17, G1 as it is | **46** | 37 / 141 | 43 | 6,124 |
| 17, G1 with 900 MB | 3 | 27 / 109 | 27 | 6,173 |
| 17, G1 with about 0.6.0's options | 2 | 27 / 104 | 29 | 6,273 |
| 17, ZGC | 6 | 28 / 108 | 31 | 6,178 |
| 17, Shenandoah | **41** | 37 / 146 | 47 | 7,109 |
| 25, generational ZGC | **26** | 39 / 159 | 53 | 6,393 |

Nothing is concluded from the runs in bold. Among the others, **ZGC costs 12% more CPU on the big night, and has no better p99 in either scenario.** JDK 25 ran without its archive of profiles, and ZGC without huge pages, which this kernel does not give it. Why the rush was slow on 25 is not known.

**A goal of 22 ms** was committed as `bd9a9695`, so that G1 could grow its young generation by itself, and was reverted. It did grow to about 900 MB in `order-path` at 8,000 a second, with pauses of 18 to 26 ms.
But the p99 there was 54 to 69 ms, where older code had 48, in one run that had other changes too. The quiet rows above show no sure gain to set against that, and longer pauses are nearer to an election.

**The floor and early tenuring stay.** The three routers of one `desk-peak` had different options, with seven threads each on 12 Xeon cores, and were all killed at 35 s. The audit was clean, though 5,040 orders were refused. They did not have the same roles.

| Options | From 22 s to the kill: pauses; ms in all; the longest; CPU s | In the first 22 s after the restart |
|---|--:|--:|
| As they are | 10; 157; 23; 0.58 | 4; 127; 46; 0.49 |
| With the goal of 22 ms | 9; 142; 23; 0.55 | 6; 159; 36; 0.73 |
| About 0.6.0's | 18; 276; 25; 0.92 | 12; 327; 41; 0.94 |

### What a pause does

At 1,000 to 3,000 orders a second, a pause after 256 MB copies 12 to 16 MB, which is a good half of its time, and scans 13,000 to 18,000 cards. Two histograms, each taken just after a collection, showed what had been copied in 14 s.

| Objects | Share | What was done |
|---|--:|---|
| Decoded positions, which each ledger caches | About a fifth | The cache has 256 slots, and not 1,024. In two simulations that decodes 20 and 23% more rows, or under one more for an order. Its gain was not timed. |
| Raft's entries | About a tenth | Nothing. |
| Open orders, position rows, sessions, timers and texts | The rest, with no large part | Nothing. |

Refining cards took 3% of the routers' CPU in `order-path`, which was twice what the pauses took. `-XX:G1UpdateBufferSize=8192` ended it on one router of three. But that router's pauses scanned half as many cards again, and had a median of 39 ms against 18 and 22, so it is not set.
