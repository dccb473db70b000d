# A cold start on few cores

## The problem

On hosts that withheld CPU, [0.5.0 refused thousands of orders where 0.4.0 refused none](figures-of-0.5.0.md#what-is-not-explained). Given the same few cores, it is indeed worse. **This regression is now smaller, but not gone.** The last three sections say what was changed.

Each figure is one run of `99516011` or of 0.4.0, with its own lab, on virtual Xeon cores. Other work used the machine's other cores.

## Six cores

`desk-peak` began cold, with seeds 7001 and 7002. Refusals include the warm-up.

| Code | Compilers | Refused | Median `ioc` in seconds 5 to 10, ms |
|---|---|--:|--:|
| 0.4.0 | Its own options | 0, 0 | 264, 38 |
| 0.4.0 | The quick one alone, everywhere | 0 | 40 |
| New | Its own options | 93, 758 | 3,342, 3,424 |
| New | The quick one alone, everywhere | 0 | 57 |
| New | The quick one alone in the venues and the load | 60 | 2,540 |
| New | That, with 0.4.0's rare branches and rare reports in routers | 0 | 118 |
| New | Every optimiser at nice 10 | 155 | 2,916 |
| New | That, with rare branches in routers | 166 | 2,966 |
| New | The lab's optimisers at nice 10, and rare branches in routers | 337 | 3,244 |
| New | The lab's optimisers at nice 10, and rare reports in routers | 119 | 2,802 |

We had suspected [the window](levelling-off.md#the-window). But in the run that refused 758, most orders had expired while they waited, and no 429 was seen.
Compilers took nearly half of the six cores for 15 s. [The new options](compiling.md#the-defaults-again) explain most of the gap. Nicing did not close it, and we did not check that it took effect.

## Four cores

All three fell behind and began a flood, with seed 7004 and 20,029 orders. Their audits were clean.

| Code | Refused | With 429 | Dismissed | Median `ioc` in seconds 15 to 20, ms |
|---|--:|--:|--:|--:|
| 0.4.0 | 4,927 | 3,542 | | 4,719 |
| New | 10,180 | 1,398 | 8,199 | 913 |
| New, with all of 0.4.0's JVM options | 9,294 | 6,722 | 2,133 | 1,090 |

Here the options explain little. The new code refuses twice as many, and serves the rest sooner. The window and the dismissals were not measured apart.

## Why the options were not put back

`order-path` ran on 12 cores with three shards and seed 7003, at 6,000 a second and then 9,000. None refused an order, and the audits were clean.

| Code | Routers' µs an order | p99 in each 5 s at 9,000, ms | Cores at 9,000: archive's writers | Shards | API |
|---|--:|--:|--:|--:|--:|
| 0.4.0 | 760 | 53, 20, 18 | 0.3 | 2.8 to 2.9 | 1.9 to 2.1 |
| New | 847 | 47, 67, 42 | 0.7 to 1.4 | 3.1 to 3.2 | 1.3 |
| New, with all of 0.4.0's JVM options | 961 | 77, 307, 184 | 0.8 to 1.5 | 3.2 to 3.3 | 1.5 to 1.6 |

So going back costs a busy desk 13%. That row also lacks the newer option for the collector.

**The archive's writers are the largest new cost.** They matched 0.4.0's for the first 80,000 orders, and then took up to six times as much.

## The archive's writers

The remaining runs were on AMD EPYC cores of a busy machine, where like runs differ widely. Shares are of the routers' CPU, from one profile of `order-path` each, at about 8,000 orders a second.

We had guessed at the indexes for finding orders, which took 0.2%. The cause was [the execution report's sums](finding-orders.md#stored-sums), which begin at 32,000 orders on a shard.
A stored order's market is decoded on each use, and the summing used it six times for each fill. A fixed pause was meant to hold that to 4% of a core, for each shard on each router.

| Change | Share before | After |
|---|--:|--:|
| Summing decodes the market once, and pauses for 50 times as long as its last step took (`0a7cf26e`; not measured apart) | 5.5% | 1.6% |
| Positions that were just written stay decoded (`0ec41494`) | 6.9% | 5.4% |

At 9,000 a second the writers then took 0.39 to 0.44 cores, and 0.4.0's took 0.38 to 0.41. On a quiet host an order now [costs 2 to 4% more than in 0.4.0](figures-of-0.5.0.md#the-final-code), and the p99 is still worse.
The price is that a busy shard's sums fall further behind, so its execution reports read more orders.

## The cold start

The leader's thread spent over half its time waiting for a core. Each figure is one cold `desk-peak` on six cores, beside another. Those marked † were stopped after 15 s, and not audited.

| Compilers | Refused | Median `ioc` in seconds 5 to 10, ms |
|---|--:|--:|
| 0.4.0 | None in seven | 68, 180, 103, 118†, 53†, 462†, 98† |
| As they were | 0, 6, 113 | 999, 2,375, 3,244 |
| Every optimiser at nice 10; at 19 | 0; 7 | 413; 2,539 |
| Every optimiser under `SCHED_IDLE` | 0 | 166 |
| Every optimiser on one core; only the lab's | 0, 76; 10 | 1,171, 3,260; 2,572 |
| Three times the optimiser's thresholds | 368 | 3,637 |
| Fewer loop passes, and less inlining by the quick compiler | 86 | 3,293 |
| Rarer reports everywhere, in two degrees | 0, 49 | 1,368, 3,129 |
| 0.4.0's rare branches and reports in routers† | 24, 0 | 2,719, 1,835 |
| **The quick one alone in the venues and the load**† | 2, 0 | 2,113, 172 |
| That, with rare branches; rare reports; both† | 0, 8; 0, 3; 0, 0 | 387, 2,637; 942, 2,277; 815, 143 |
| **The chosen one, at `6b34d0d4`**† | None in four | 761, 954, 782, 720 |
| That, with rare reports† | 0, 0 | 123, 307 |

`SCHED_IDLE` was quickest, but a starved optimiser holds up safepoints. On four cores one took 314 ms to reach, against at most 25, which would start elections.
So on eight cores or fewer the lab's venues and load now do without the optimiser (`c00bb883`), as 0.4.0's venues did. **That changes the lab and not the router,** and 0.4.0's load still optimises, at nice 10.

## What is left

With the profiler's own cost added, and 0.4.0's compiler options in its routers, the new code refused 81 and 3,008 orders in 15 s where 0.4.0 refused one each time.
Its routers took 12% more CPU, mostly for the pings that compare their speed, the probes' thread, the start and compiling.

With six such clusters at once on another machine, `671179dc` refused 4,103 to 6,532 in 20 s on six cores, and 4,869 to 8,365 on four. With rare reports it was 2,649 to 6,011, and 1,140 to 9,556, so those were not taken.
0.4.0's figures from that machine were lost to a limit on time.
