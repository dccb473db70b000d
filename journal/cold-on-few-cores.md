# A cold start on few cores

## The problem

On hosts that withheld CPU, [0.5.0 refused thousands of orders where 0.4.0 refused none](figures-of-0.5.0.md#what-is-not-explained). Given the same few cores, it is indeed worse. **This is a regression, and it is not fixed.**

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

**The archive's writers are the largest new cost.** They matched 0.4.0's for the first 80,000 orders, and then took up to six times as much. They were not profiled.
