# Figures of 0.7.0

These are the timed runs of `77e7df2c`, against 0.6.0 (`4ab8474e`) and the first working version (`9e24f49`). [Performance](../docs/performance.md) has the medians.
**No run was repeated or left out. All 41 audits were clean,** and so were the outbox's own checks of its two runs.
[The last section](#big-night-on-the-final-code) adds six later runs of `big-night`, three of them on the final code.

**`order-path` meets its target, and `failover` meets its p99 by the median. `desk-peak` and `ten-desks` miss theirs. `big-night` misses it on `77e7df2c`, and meets it in the later set.** The first working version is still faster at the peak, and fills less.

## Method

Each of the three sets had a fresh virtual machine with 32 AMD EPYC cores and OpenJDK 17.0.15. The versions took turns, the older first, and each ran its own load, venues and audit with default settings.
[Performance](../docs/performance.md#method) has the commands. A few fixes to leadership, FIX clocks, lost children and slices came after `77e7df2c`, and were timed only in `big-night`.

Times are in ms, and a refused order lasts until the run's end. Children, messages and CPU are for each order. Messages are children, cancels and queries over the whole run, divided by all orders. The gap is the longest time without a child.
"Withheld" is the steal time in `/proc/stat`, summed over all 32 cores, from the run's start to the end of its audit. It does not say in which seconds the CPU was withheld.

## Against 0.6.0

Each turn ran `big-night` for 42 timed seconds, `desk-peak` for 30 and `failover` for 45, each alone on the machine.

| Load | Seed | Code | To done: p50 / p99 / p99.9 | p99 in each 10 s | To a venue: p50 | Refused | Filled, % | Surplus, cents | Children | Messages | Routers' cores | Their CPU, µs | Gap | Elections | Withheld, s |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `big-night` | 781001 | 0.6.0 | 25.3 / 49,310 / 50,305 | 88; 49,828; 78; 643; 82 | 4.29 | 7,375 | 92.0 | 2.650 | 1.44 | 1.79 | 9.74 | 2,947 | 140 | 1 | 41 |
|  | 781001 | 0.7.0 | 22.5 / 101.9 / 216.5 | 70; 109; 70; 130; 74 | 4.31 | 0 | 94.1 | 2.565 | 1.32 | 1.58 | 8.56 | 2,460 | 91 | 1 | 71 |
|  | 781002 | 0.6.0 | 28.2 / 2,246 / 4,490 | 83; 2,901; 89; 1,060; 97 | 4.99 | 3 | 92.2 | 2.568 | 1.46 | 1.87 | 10.18 | 2,944 | 171 | 1 | 5 |
|  | 781002 | 0.7.0 | 33.1 / 1,113 / 1,249 | 70; 394; 106; 1,210; 95 | 7.49 | 0 | 93.1 | 2.584 | 1.32 | 1.58 | 9.08 | 2,624 | 168 | 1 | 295 |
|  | 781003 | 0.6.0 | 36.9 / 46,840 / 47,940 | 108; 47,435; 90; 3,077; 1,683 | 7.10 | 4,173 | 90.6 | 2.579 | 1.42 | 1.78 | 10.77 | 3,175 | 210 | 1 | 251 |
|  | 781003 | 0.7.0 | 23.1 / 498.8 / 736.5 | 72; 547; 71; 160; 74 | 4.25 | 0 | 93.7 | 2.504 | 1.33 | 1.59 | 8.39 | 2,406 | 89 | 1 | 9 |
| `desk-peak` | 781001 | 0.6.0 | 25.3 / 108.3 / 534.9 | 116; 113; 99 | 3.46 | 0 | 93.0 | 2.410 | 2.69 | 3.58 | 4.78 | 7,230 | 36 | 0 | 54 |
|  | 781001 | 0.7.0 | 19.8 / 88.1 / 584.9 | 93; 88; 84 | 2.02 | 0 | 93.1 | 2.410 | 2.11 | 2.74 | 4.63 | 7,006 | 24 | 0 | 3 |
|  | 781002 | 0.6.0 | 20.5 / 90.0 / 419.1 | 94; 89; 85 | 2.05 | 0 | 93.4 | 2.466 | 2.89 | 3.81 | 3.91 | 5,853 | 15 | 0 | 1 |
|  | 781002 | 0.7.0 | 21.4 / 94.5 / 494.4 | 94; 86; 102 | 2.18 | 0 | 94.7 | 2.494 | 2.09 | 2.70 | 4.53 | 6,795 | 15 | 0 | 27 |
|  | 781003 | 0.6.0 | 22.6 / 102.4 / 473.6 | 116; 97; 100 | 2.77 | 0 | 95.0 | 2.423 | 2.94 | 3.90 | 4.66 | 6,956 | 19 | 0 | 16 |
|  | 781003 | 0.7.0 | 18.9 / 80.4 / 559.9 | 79; 82; 80 | 1.88 | 0 | 94.5 | 2.434 | 2.06 | 2.66 | 4.19 | 6,250 | 15 | 0 | 1 |
| `failover` | 781001 | 0.6.0 | 29.5 / 315.7 / 726.9 | 465; 104; 253; 247; 113 | 4.62 | 0 | 93.3 | 2.400 | 2.80 | 3.70 | 6.59 | 9,941 | 113 | 3 | 18 |
|  | 781001 | 0.7.0 | 20.7 / 112.4 / 593.7 | 149; 93; 110; 113; 76 | 2.24 | 0 | 92.9 | 2.398 | 2.14 | 2.77 | 6.32 | 9,541 | 85 | 3 | 1 |
|  | 781002 | 0.6.0 | 23.7 / 168.8 / 451.6 | 175; 94; 223; 181; 92 | 2.70 | 0 | 94.9 | 2.472 | 2.95 | 3.88 | 5.72 | 8,582 | 99 | 3 | 0 |
|  | 781002 | 0.7.0 | 23.1 / 208.6 / 497.8 | 284; 88; 152; 168; 100 | 3.02 | 0 | 94.7 | 2.456 | 2.13 | 2.78 | 6.82 | 10,220 | 113 | 3 | 79 |
|  | 781003 | 0.6.0 | 28.7 / 284.5 / 650.3 | 362; 107; 320; 260; 142 | 4.22 | 0 | 93.2 | 2.417 | 2.92 | 3.84 | 6.46 | 9,702 | 117 | 3 | 13 |
|  | 781003 | 0.7.0 | 19.5 / 102.0 / 478.9 | 120; 83; 106; 122; 89 | 1.97 | 0 | 94.3 | 2.435 | 2.06 | 2.67 | 5.61 | 8,414 | 69 | 3 | 0 |

- **We had put `big-night`'s misses down to the host. That is not the whole cause.** The run with 499 ms had only 9 s withheld, and the one with 102 had 71. The former was slow in the 10 s that hold the first rush, and was not traced.
  With [the six earlier runs](timings-with-wire-threads.md), four of nine have met the target of 120.
- **`big-night`'s surplus was 3.2% lower, 0.6% higher and 2.9% lower than 0.6.0's.** It was lower in the two pairs in which 0.6.0 refused thousands of orders. [A late order can save more](a-late-order-saves-more.md), but these pairs were not replayed.
- **No pair was quiet on both sides.** In `desk-peak` and `failover`, the side with less withheld had the lower p99 in all six pairs. So the gain between the medians, whose old side had more withheld, is probably too large.
  The quiet runs alone give 80 and 88 ms against 90 for `desk-peak`, and 102 and 112 against 169 for `failover`.
- **`desk-peak`'s p99.9 was worse than 0.6.0's in all three pairs,** by 50 to 86 ms. Its routers took 0.97 times the cores by the medians. Neither was traced.

## `order-path`

Two clusters ran side by side, on cores 0-11 and 16-27 and one disk. The first had 3,000 orders a second. The second had 2,000 in 0.6.0's turns, and 6,000 in the new code's.

| Load | Seed | Code | To done: p50 / p99 / p99.9 | p99 in each 10 s | To a venue: p50 | Refused | Filled, % | Surplus, cents | Children | Messages | Routers' cores | Their CPU, µs | Gap | Elections | Withheld, s |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 2,000 a second | 781011 | 0.6.0 | 9.8 / 56.4 / 796.5 | 56; 53; 60 | 4.25 | 0 | 96.5 | 2.592 | 2.63 | 2.77 | 7.11 | 3,573 | 30 | 0 | 25 |
|  | 781012 | 0.6.0 | 7.5 / 41.5 / 760.4 | 27; 51; 33 | 3.15 | 0 | 96.2 | 2.600 | 2.72 | 2.70 | 6.84 | 3,395 | 26 | 0 | 1 |
|  | 781013 | 0.6.0 | 7.8 / 37.1 / 930.5 | 38; 36; 37 | 3.35 | 0 | 96.0 | 2.573 | 2.90 | 3.00 | 7.05 | 3,525 | 31 | 0 | 0 |
| 3,000 a second | 781011 | 0.6.0 | 13.1 / 62.3 / 868.4 | 70; 54; 49 | 5.98 | 0 | 95.8 | 2.584 | 2.34 | 2.54 | 7.34 | 2,456 | 34 | 0 | 25 |
|  | 781011 | 0.7.0 | 8.1 / 22.8 / 431.6 | 22; 24; 22 | 3.91 | 0 | 95.3 | 2.585 | 1.71 | 1.77 | 5.03 | 1,681 | 23 | 0 | 1 |
|  | 781012 | 0.6.0 | 11.3 / 56.8 / 950.3 | 59; 47; 58 | 5.23 | 0 | 95.8 | 2.573 | 2.60 | 2.62 | 7.32 | 2,451 | 33 | 0 | 1 |
|  | 781012 | 0.7.0 | 8.4 / 23.5 / 415.7 | 23; 24; 23 | 4.10 | 0 | 95.3 | 2.577 | 1.67 | 1.72 | 5.32 | 1,781 | 23 | 0 | 3 |
|  | 781013 | 0.6.0 | 9.9 / 48.1 / 817.0 | 53; 45; 41 | 4.62 | 0 | 96.0 | 2.589 | 2.41 | 2.60 | 7.08 | 2,372 | 36 | 0 | 0 |
|  | 781013 | 0.7.0 | 8.5 / 24.7 / 399.0 | 28; 22; 24 | 4.11 | 0 | 95.8 | 2.578 | 1.71 | 1.78 | 5.35 | 1,791 | 28 | 0 | 4 |
| 6,000 a second | 781011 | 0.7.0 | 12.0 / 37.8 / 419.0 | 32; 39; 41 | 6.32 | 0 | 95.5 | 2.547 | 1.73 | 1.82 | 5.98 | 999 | 30 | 0 | 1 |
|  | 781012 | 0.7.0 | 12.2 / 37.5 / 388.3 | 38; 38; 36 | 6.48 | 0 | 95.4 | 2.545 | 1.70 | 1.78 | 6.01 | 1,001 | 30 | 0 | 3 |
|  | 781013 | 0.7.0 | 12.5 / 37.4 / 395.0 | 39; 35; 38 | 6.57 | 0 | 95.2 | 2.553 | 1.72 | 1.82 | 6.08 | 1,013 | 31 | 0 | 4 |

0.6.0 kept its p99 under 50 ms in two of three runs at 2,000, and in one of three at 3,000. The new code did so in all three at 6,000, so **the target of twice the rate is met.**
At 3,000 its routers took 0.73 times the CPU for an order, which **misses** the target of 0.5. The new code was not run at 2,000.

## Against the first working version

`desk-peak` ran alone, for 30 timed seconds. The old report has no CPU for each order.

| Load | Seed | Code | To done: p50 / p99 / p99.9 | p99 in each 10 s | To a venue: p50 | Refused | Filled, % | Surplus, cents | Children | Messages | Routers' cores | Their CPU, µs | Gap | Elections | Withheld, s |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `desk-peak` | 781021 | `9e24f49` | 16.8 / 73.2 / 156.1 | 77; 71; 71 | 1.67 | 0 | 88.5 | 2.350 | 1.97 | 2.50 | 3.72 |  | 20 | 0 | 2 |
|  | 781021 | 0.7.0 | 19.0 / 81.0 / 498.8 | 84; 76; 84 | 1.73 | 0 | 94.2 | 2.408 | 2.17 | 2.81 | 3.84 | 5,751 | 9 | 0 | 1 |
|  | 781022 | `9e24f49` | 16.9 / 76.6 / 147.9 | 78; 74; 76 | 1.58 | 0 | 90.4 | 2.446 | 1.97 | 2.47 | 3.64 |  | 18 | 0 | 1 |
|  | 781022 | 0.7.0 | 19.5 / 82.7 / 561.6 | 84; 77; 84 | 2.01 | 0 | 95.0 | 2.545 | 2.10 | 2.69 | 4.40 | 6,574 | 14 | 0 | 3 |
|  | 781023 | `9e24f49` | 16.5 / 76.0 / 146.0 | 78; 76; 74 | 1.65 | 0 | 89.8 | 2.416 | 2.02 | 2.57 | 3.62 |  | 12 | 0 | 1 |
|  | 781023 | 0.7.0 | 18.7 / 82.6 / 534.9 | 87; 76; 83 | 1.89 | 0 | 95.2 | 2.495 | 2.11 | 2.71 | 4.26 | 6,352 | 13 | 0 | 3 |

All six runs were quiet. **The first version is faster in every pair,** by 6 to 8 ms at the p99 and by over three times at the p99.9, and it takes fewer cores.
The new code fills 4.6 to 5.7 points more, with 2.5 to 4% more surplus. [Time buys fills](figures-of-0.5.0.md#simulated-and-storage-figures), but these runs do not show how much of the difference that explains.

## `ten-desks` and the outbox

These ran once each, after the new code's `desk-peak` in the last set. `ten-desks` had all 32 cores and 33 timed seconds. `order-path` had cores 16-27, while `taskset -c 0-11 rival/outbox 8000 SEED 35` ran beside it.

| Load | Seed | Code | To done: p50 / p99 / p99.9 | p99 in each 10 s | To a venue: p50 | Refused | Filled, % | Surplus, cents | Children | Messages | Routers' cores | Their CPU, µs | Gap | Elections | Withheld, s |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `ten-desks` as it stands, with six shards | 781031 | 0.7.0 | 59.3 / 49,336 / 55,486 | 54,503; 321; 159; 1,301 | 15.98 | 21,730 | 90.4 | 2.437 | 1.92 | 2.36 | 17.24 | 2,559 | 481 | 1 | 23 |
| With `--router-jvm=-XX:TieredStopAtLevel=1` | 781031 | 0.7.0 | 406.9 / 55,127 / 55,868 | 55,726; 45,421; 34,692; 25,701 | 174.28 | 75,173 | 76.0 | 2.089 | 1.92 | 2.04 | 17.90 | 3,138 | 425 | 0 | 52 |
| With three shards | 781031 | 0.7.0 | 114.4 / 55,407 / 56,161 | 56,010; 4,655; 34,916; 26,189 | 56.39 | 76,387 | 82.8 | 2.249 | 1.90 | 1.84 | 13.77 | 2,253 | 155 | 0 | 30 |
| `order-path` at 8,000, with three shards | 781041 | 0.7.0 | 14.8 / 51.0 / 424.1 | 48; 53; 51 | 7.57 | 0 | 95.6 | 2.559 | 1.69 | 1.84 | 6.70 | 840 | 39 | 0 | 2 |
| With two shards | 781042 | 0.7.0 | 15.0 / 46.4 / 454.6 | 49; 46; 41 | 7.55 | 0 | 95.3 | 2.552 | 1.72 | 1.83 | 5.64 | 705 | 31 | 0 | 2 |

- **`ten-desks` misses its target in all three designs, and the default is the best of them.** It still has no quiet run. The default's p99 fell to 159 ms in its third 10 s, whereas neither other design caught up.
  So the quick compiler alone, which [helps a small cold start](less-compiling-and-rehearsing.md#cold-on-six-cores), loses at this load. **The default's run had an election with no fault,** which was not traced.
- **The outbox is ahead of both designs.** Its p50 and p99 were 7.9 and 32.0 ms beside three shards, and 7.4 and 30.1 beside two.
  Two shards took 16% less CPU for an order than three, in one run each with different seeds.

## `big-night` on the final code

Two of `77e7df2c`'s three runs were slow, so we asked whether the new rules for handing over the lead, or another late change, had made this load worse.
The final code, `fb85f358`, took turns with `bc7b539a`, which is from before those changes. They had a fourth such machine, fresh seeds and 42 timed seconds. No run was repeated or left out, and all six audits were clean.

| Seed | Code | To done: p50 / p99 / p99.9 | p99 in each 10 s | To a venue: p50 | Refused | Filled, % | Surplus, cents | Children | Routers' cores | Their CPU, µs | Gap | Elections | Withheld, s |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 782001 | `bc7b539a` | 21.1 / 94.5 / 213.3 | 70; 85; 71; 135; 79 | 4.01 | 0 | 93.9 | 2.501 | 1.34 | 8.13 | 2,334 | 99 | 1 | 4 |
| | `fb85f358` | 21.4 / 103.6 / 239.7 | 68; 110; 65; 153; 72 | 3.97 | 0 | 93.9 | 2.511 | 1.33 | 7.96 | 2,284 | 106 | 1 | 3 |
| 782002 | `bc7b539a` | 21.8 / 95.7 / 206.1 | 71; 101; 67; 135; 77 | 3.95 | 0 | 94.3 | 2.609 | 1.32 | 8.00 | 2,294 | 102 | 1 | 4 |
| | `fb85f358` | 22.1 / 113.2 / 213.9 | 73; 135; 66; 126; 78 | 4.05 | 0 | 94.5 | 2.543 | 1.35 | 8.13 | 2,333 | 85 | 1 | 33 |
| 782003 | `bc7b539a` | 21.6 / 108.2 / 234.5 | 67; 108; 69; 163; 75 | 3.96 | 0 | 95.1 | 2.623 | 1.36 | 7.96 | 2,302 | 103 | 1 | 2 |
| | `fb85f358` | 20.5 / 87.1 / 197.1 | 66; 88; 70; 123; 78 | 3.70 | 0 | 95.3 | 2.617 | 1.39 | 7.46 | 2,153 | 109 | 1 | 1 |

- **All six runs met the target of 120, and they show no clear difference.** The final code's p99 was 9 ms higher, 17 higher and 21 lower. Its median of 104 lies within the older code's range. Three pairs cannot rule out a loss of 10 ms or so.
- **Each run had one election,** which the scenario's kill accounts for. So no leader handed over in the timed part.
- The final code's surplus was 0.4% higher, 2.5% lower and 0.2% lower. The second pair is the one in which it had 33 s withheld.
- **The 499 ms of `77e7df2c` is still unexplained.** Its seed was not run again, and this host was quiet, so these runs do not show how the final code bears a disturbed one.
  Over the six runs of `77e7df2c` and `fb85f358`, the p99 ranges from 87 to 1,113 ms. The median is 108, and two runs miss the target.

The drill with two million accounts was to follow the last run, but [it failed to start](brokers-customers.md#each-stall-traced-and-treated).
