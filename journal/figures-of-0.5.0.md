# Figures of 0.5.0

These are the timed runs of 0.5.0, newest first. [Performance](../docs/performance.md) has the current figures. [Method](#method) gives the command and the machine.

## The final code

Each turn played `desk-peak` for 30 s on cores 0-15 and then `order-path` on 0-11, beside `standing-book` on 16-31. `big-night` then ran alone. The third pair left out `order-path`, by a limit on time that was set beforehand. No time was left for `9e24f49`.
The machine waited for its host for 36, 6 and 1,317 s in 0.4.0's turns, and for 13, 20 and 2,690 s in those of `5929def2`. `60e5d963` came later.

| Scenario | Code | Seed | p50 to done | p99 | p99.9 | p50 to a venue | Refused | `fillShare` | `surplusCents` | Children | CPU | Audit |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `desk-peak` | 0.4.0 | 670101 | 21.7 | 131 | 387 | 2.8 | 0 | 0.906 | 2.493 | 2.46 | 5,364 | Clean |
|  | `5929def2` | 670101 | 20.9 | 84 | 469 | 2.2 | 0 | 0.929 | 2.471 | 2.17 | 5,441 | Clean |
|  | 0.4.0 | 670102 | 20.8 | 123 | 294 | 2.5 | 0 | 0.913 | 2.400 | 2.47 | 5,223 | Clean |
|  | `5929def2` | 670102 | 20.7 | 84 | 392 | 2.3 | 0 | 0.932 | 2.428 | 2.15 | 5,459 | Clean |
|  | 0.4.0 | 670103 | 21.2 | 123 | 318 | 2.6 | 0 | 0.928 | 2.429 | 2.52 | 5,390 | Clean |
|  | `5929def2` | 670103 | 185.6 | 51,398 | 52,092 | 67.9 | 5,405 | 0.885 | 2.370 | 2.14 | 5,463 | Clean |
| `standing-book` | 0.4.0 | 670101 | 130.7 | 56,752 | 57,956 | 53.3 | 3,086 | 0.854 | 2.379 | 2.42 | 6,705 | 1 `late-final` |
|  | `5929def2` | 670101 | 32.1 | 171 | 787 | 5.4 | 0 | 0.904 | 2.424 | 2.20 | 6,822 | Clean |
|  | 0.4.0 | 670102 | 141.7 | 3,025 | 4,809 | 60.6 | 7 | 0.883 | 2.334 | 2.31 | 6,132 | Clean |
|  | `5929def2` | 670102 | 37.4 | 344 | 952 | 7.6 | 0 | 0.887 | 2.280 | 2.11 | 6,796 | Clean |
|  | 0.4.0 | 670103 | 45.1 | 1,572 | 2,734 | 9.8 | 0 | 0.900 | 2.336 | 2.44 | 6,256 | Clean |
|  | `5929def2` | 670103 | 314.6 | 59,402 | 59,878 | 130.6 | 18,587 | 0.693 | 1.843 | 2.15 | 8,006 | Clean |
| `big-night` | 0.4.0 | 670101 | 36.8 | 49,224 | 49,586 | 6.1 | 9,478 | 0.843 | 2.440 | 1.51 | 3,340 | Clean |
|  | `5929def2` | 670101 | 25.6 | 1,887 | 3,668 | 4.3 | 2 | 0.912 | 2.490 | 1.34 | 2,490 | Clean |
|  | 0.4.0 | 670102 | 36.8 | 47,996 | 48,322 | 5.3 | 9,393 | 0.850 | 2.499 | 1.53 | 3,204 | Clean |
|  | `5929def2` | 670102 | 24.8 | 993 | 1,858 | 4.2 | 3 | 0.947 | 2.633 | 1.34 | 2,444 | Clean |
|  | 0.4.0 | 670103 | 509.6 | 47,840 | 48,211 | 134.0 | 29,152 | 0.701 | 2.211 | 1.47 | 2,861 | Clean |
|  | `5929def2` | 670103 | 48.7 | 47,498 | 48,237 | 12.3 | 10,159 | 0.876 | 2.512 | 1.35 | 2,869 | Clean |
| `order-path` | 0.4.0 | 670101 | 9.9 | 35 | 53 | 4.5 | 0 | 0.902 | 2.488 | 1.49 | 732 | Clean |
|  | `5929def2` | 670101 | 22.0 | 192 | 1,078 | 10.1 | 0 | 0.951 | 2.560 | 1.64 | 758 | Clean |
|  | 0.4.0 | 670102 | 13.9 | 71 | 115 | 6.4 | 0 | 0.898 | 2.447 | 1.52 | 781 | Clean |
|  | `5929def2` | 670102 | 25.3 | 138 | 535 | 11.6 | 0 | 0.944 | 2.515 | 1.67 | 800 | Clean |

Each `big-night` had one election, for its kill. **The second `order-path` of `5929def2` had one with no fault,** which was not traced.

## The highest rate

`order-path` has instant venues, so it times the router alone. With three shards, and everything on 12 cores, it was offered each rate for 10 s. It ran in the first two pairs, and neither version refused an order.

| Both runs | 0.4.0 | `5929def2` |
|---|--:|--:|
| p99 at 6,000 orders a second | 19, 20 | 38, 162 |
| p99 at 9,000 | 20, 49 | 58, 76 |
| p99 at 12,000 | 40, 84 | 317, 159 |
| Routers' CPU for each order, µs | 732, 781 | 758, 800 |

**0.5.0 is worse than 0.4.0.** It **misses** the targets of twice 0.4.0's rate and of 270 µs.

## `4c5f2aad`

These ran one at a time on a quiet host, with seeds 660101 to 660103 and the lengths above. Two of 0.4.0's audits of `standing-book` found one `late-final` each, and the rest were clean.

| Scenario | Code | p50 to done | p99 | p99.9 | Refused | `fillShare` | `surplusCents` | Children |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| `desk-peak` | 0.4.0 | 20.1; 19.4; 19.6 | 119.5; 113.1; 118.1 | 311; 285; 371 | 0; 0; 0 | 0.926; 0.943; 0.930 | 2.454; 2.496; 2.394 | 2.38; 2.40; 2.52 |
| `desk-peak` | `4c5f2aad` | 20.1; 19.2; 18.4 | 84.9; 80.2; 79.4 | 492; 339; 515 | 0; 0; 0 | 0.933; 0.943; 0.941 | 2.425; 2.491; 2.439 | 2.19; 2.09; 2.14 |
| `standing-book` | 0.4.0 | 191; 188; 67 | 7,109; 57,436; 1,630 | 13,212; 58,231; 2,815 | 17; 6,338; 0 | 0.887; 0.789; 0.897 | 2.469; 2.111; 2.313 | 2.28; 2.27; 2.47 |
| `standing-book` | `4c5f2aad` | 39.9; 28.1; 29.6 | 217; 181; 156 | 609; 453; 510 | 0; 0; 0 | 0.896; 0.904; 0.918 | 2.304; 2.332; 2.325 | 2.10; 2.10; 2.13 |
| `big-night` | 0.4.0 | 33.6; 33.1; 41.2 | 47,900; 47,735; 50,188 | 48,280; 48,089; 50,540 | 8,432; 12,303; 11,154 | 0.834; 0.828; 0.832 | 2.347; 2.378; 2.414 | 1.53; 1.57; 1.66 |
| `big-night` | `4c5f2aad` | 26.5; 24.6; 25.5 | 2,355; 2,234; 1,382 | 4,482; 3,958; 3,319 | 3; 5; 1 | 0.932; 0.915; 0.923 | 2.577; 2.493; 2.415 | 1.32; 1.36; 1.36 |

## Method

The rest of this entry is about 40 earlier runs, of `674533ba` and `1246236c` and their pairs.

Each row is one `./crossvenue run scenarios/NAME.yaml --set durationSec=N --seed S --out D` on real processes, on a virtual machine with 32 AMD EPYC cores and OpenJDK 17.0.15. The older version went first in each pair.
Each commit ran its own load, venues and audit. N was 45 for `failover`, 42 for `big-night`, 30 for `hot-contract` and `order-path`, and otherwise 40. No event was moved or left out.

Against 0.4.0 (`438e1616`), each turn played `desk-peak`, `failover` and `order-path` under `taskset -c 0-15` (0-11 for the last). Meanwhile `standing-book`, `outage` and `hot-contract` ran on 16-31 and the same disk. `big-night` then ran alone.
The third pair left out four scenarios, by a limit on time that was set beforehand. Against `9e24f49`, `desk-peak` ran alone on a fresh machine.

`order-path` also had these arguments. Its CPU is a mean over the three rates, and includes refusals.

```sh
--other-jvm=-XX:TieredStopAtLevel=4 \
--set={warmupSec=30,cluster.shards=3,orders.{perSec=6000,rampSec=22,skew=0.5,traderSkew=0.5}} \
--set 'events=[{atSec: 10, do: rate, perSec: 9000}, {atSec: 20, do: rate, perSec: 12000}]'
```

`1246236c` adds two fixes in the API to `674533ba`. `f98d9f3a` and `f25b28f6` came later, and were not timed.

**The host disturbed two pairs badly, and unequally.** These are the seconds for which the machine's CPUs waited for the host's in each turn. Which scenarios they fell in is not known.

| Seed | 650871 | 650872 | 650873 | 650881 | 650882 | 650883 |
|---|--:|--:|--:|--:|--:|--:|
| Older version | 805 | 19 | 2,015 | 2 | 7 | 3 |
| Newer version | 2,434 | 5 | 806 | 2 | 1 | 1 |

## Every run

Times are in ms. A refused order counts as lasting until the run's end, and refusals include the warm-up. CPU is the routers' microseconds for each parent. The gap is the longest in acknowledgements or children.

| Scenario | Code | Seed | p50 to done | p99 | p99.9 | p50 to a venue | Refused | `fillShare` | `orderFillShare` | `surplusCents` | Children | Elections | CPU | Cores | Gap | Audit |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `desk-peak` | `9e24f49` | 650881 | 17.9 | 117.8 | 1109.9 | 2.14 | 0 | 0.8824 | 0.9544 | 2.3374 | 1.94 | 0 | - | 4.12 | 95 | Clean |
|  | `1246236c` | 650881 | 20.5 | 106.2 | 464.6 | 2.17 | 0 | 0.9378 | 0.9663 | 2.4382 | 2.23 | 0 | 5,569 | 3.75 | 19 | Clean |
|  | `9e24f49` | 650882 | 16.2 | 74.0 | 129.2 | 1.5 | 0 | 0.8838 | 0.9611 | 2.3677 | 1.94 | 0 | - | 3.48 | 21 | Clean |
|  | `1246236c` | 650882 | 20.6 | 82.4 | 304.1 | 2.13 | 0 | 0.9417 | 0.9727 | 2.4449 | 2.13 | 0 | 5,506 | 3.71 | 18 | Clean |
|  | `9e24f49` | 650883 | 18.6 | 87.6 | 158.5 | 2.1 | 0 | 0.8948 | 0.9596 | 2.3823 | 1.98 | 0 | - | 4.01 | 22 | Clean |
|  | `1246236c` | 650883 | 20.4 | 82.7 | 251.1 | 2.12 | 0 | 0.9345 | 0.9678 | 2.4445 | 2.07 | 0 | 5,491 | 3.73 | 23 | Clean |
|  | 0.4.0 | 650871 | 31.2 | 235.3 | 476.9 | 4.6 | 0 | 0.9211 | 0.9633 | 2.3831 | 2.47 | 0 | 5,397 | 3.72 | 35 | Clean |
|  | `674533ba` | 650871 | 460.3 | 62,980 | 63,352 | 97.11 | 14,798 | 0.6453 | 0.6884 | 1.7035 | 2.09 | 0 | 7,067 | 3.6 | 1,086 | Clean |
|  | 0.4.0 | 650872 | 20.4 | 147.7 | 366.5 | 2.22 | 0 | 0.9308 | 0.9615 | 2.4474 | 2.56 | 0 | 4,901 | 3.34 | 22 | Clean |
|  | `674533ba` | 650872 | 20.3 | 88.5 | 327.8 | 2.0 | 0 | 0.9346 | 0.9741 | 2.4595 | 2.12 | 0 | 4,777 | 3.26 | 20 | Clean |
|  | 0.4.0 | 650873 | 79.0 | 450.2 | 979.7 | 24.36 | 0 | 0.8938 | 0.9505 | 2.3392 | 2.54 | 0 | 4,266 | 2.88 | 68 | Clean |
|  | `674533ba` | 650873 | 61.7 | 227.5 | 406.1 | 17.91 | 0 | 0.8586 | 0.9574 | 2.2607 | 2.12 | 0 | 5,605 | 3.78 | 68 | Clean |
| `standing-book` | 0.4.0 | 650871 | 152.9 | 5,020 | 6,337 | 66.23 | 13 | 0.9114 | 0.9381 | 2.6559 | 2.40 | 1 | 6,131 | 4.23 | 2,781 | Clean |
|  | `674533ba` | 650871 | 31,418 | 60,254 | 60,765 | 290.17 | 36,543 | 0.2643 | 0.2777 | 0.8196 | 2.01 | 0 | 18,792 | 3.88 | 3,015 | Clean |
|  | 0.4.0 | 650872 | 72.7 | 1,638 | 2,698 | 23.84 | 0 | 0.9178 | 0.9395 | 2.404 | 2.42 | 0 | 6,004 | 4.1 | 193 | 3 `late-final` |
|  | `674533ba` | 650872 | 34.7 | 197.2 | 498.1 | 5.92 | 0 | 0.9046 | 0.9457 | 2.332 | 2.17 | 0 | 6,797 | 4.64 | 42 | Clean |
|  | 0.4.0 | 650873 | 335.4 | 59,004 | 59,936 | 106.95 | 13,939 | 0.6371 | 0.6512 | 1.7514 | 2.42 | 0 | 9,961 | 4.79 | 1,377 | 1 `late-final` |
|  | `674533ba` | 650873 | 53.9 | 59,684 | 60,407 | 14.36 | 2,955 | 0.8473 | 0.9297 | 2.2473 | 2.12 | 0 | 7,346 | 4.85 | 182 | Clean |
| `big-night` | 0.4.0 | 650871 | 29.0 | 48,868 | 49,199 | 4.22 | 7,029 | 0.8559 | 0.848 | 2.5067 | 1.50 | 1 | 3,159 | 10.4 | 218 | Clean |
|  | `674533ba` | 650871 | 23.2 | 1,240 | 2,092 | 3.93 | 0 | 0.9284 | 0.9418 | 2.6556 | 1.35 | 1 | 2,358 | 8.16 | 137 | Clean |
|  | 0.4.0 | 650872 | 32.6 | 45,619 | 46,050 | 4.82 | 4,893 | 0.8553 | 0.85 | 2.4974 | 1.51 | 1 | 3,078 | 10.38 | 253 | Clean |
|  | `674533ba` | 650872 | 23.9 | 563.9 | 788.7 | 3.89 | 0 | 0.9035 | 0.9259 | 2.507 | 1.33 | 2 | 2,245 | 7.83 | 129 | Clean |
|  | 0.4.0 | 650873 | 390.4 | 58,175 | 60,161 | 101.62 | 32,554 | 0.6695 | 0.7001 | 1.9209 | 1.61 | 1 | 3,107 | 8.51 | 789 | Clean |
|  | `674533ba` | 650873 | 24.1 | 529.2 | 882.2 | 3.89 | 0 | 0.8485 | 0.9057 | 2.3057 | 1.61 | 1 | 2,214 | 7.68 | 130 | Clean |
| `failover` | 0.4.0 | 650871 | 39.5 | 1,311 | 3,145 | 8.42 | 0 | 0.9228 | 0.9675 | 2.3958 | 2.54 | 4 | 6,918 | 4.68 | 654 | Clean |
|  | `674533ba` | 650871 | 95.9 | 52,387 | 63,120 | 13.8 | 5,837 | 0.86 | 0.9191 | 2.3429 | 2.10 | 3 | 8,076 | 5.3 | 1,029 | Clean |
|  | 0.4.0 | 650872 | 21.8 | 138.1 | 307.4 | 2.61 | 0 | 0.9398 | 0.9759 | 2.4639 | 2.56 | 3 | 6,837 | 4.57 | 108 | Clean |
|  | `674533ba` | 650872 | 22.1 | 142.2 | 378.6 | 2.46 | 0 | 0.9477 | 0.9799 | 2.4885 | 2.10 | 3 | 7,540 | 5.04 | 92 | Clean |
| `outage` | 0.4.0 | 650871 | 44.3 | 8,869 | 11,863 | 8.37 | 95 | 0.8993 | 0.9415 | 2.4937 | 2.39 | 1 | 7,051 | 4.71 | 6,476 | Clean |
|  | `674533ba` | 650871 | 33.5 | 8,158 | 8,389 | 3.62 | 138 | 0.8926 | 0.9474 | 2.4212 | 2.09 | 1 | 8,099 | 5.45 | 5,421 | Clean |
|  | 0.4.0 | 650872 | 28.1 | 6,080 | 7,302 | 3.21 | 43 | 0.9253 | 0.9574 | 2.4451 | 2.41 | 1 | 6,749 | 4.5 | 4,538 | Clean |
|  | `674533ba` | 650872 | 31.3 | 8,000 | 9,504 | 2.93 | 67 | 0.9105 | 0.954 | 2.5141 | 2.06 | 1 | 7,683 | 5.11 | 5,344 | Clean |
| `hot-contract` | 0.4.0 | 650871 | 21.1 | 168.5 | 548.0 | 2.02 | 0 | 0.8831 | 0.9183 | 2.2551 | 2.73 | 0 | 4,671 | 3.41 | 18 | Clean |
|  | `674533ba` | 650871 | 21.3 | 101.3 | 405.8 | 1.89 | 0 | 0.8845 | 0.9244 | 2.2789 | 2.17 | 0 | 4,366 | 3.18 | 24 | Clean |
|  | 0.4.0 | 650872 | 21.2 | 395.0 | 578.9 | 2.0 | 0 | 0.8893 | 0.9198 | 2.336 | 2.51 | 0 | 4,565 | 3.29 | 19 | Clean |
|  | `674533ba` | 650872 | 21.1 | 93.6 | 363.4 | 1.72 | 0 | 0.895 | 0.9387 | 2.3221 | 2.12 | 0 | 4,082 | 2.95 | 20 | Clean |
| `order-path` | 0.4.0 | 650871 | 36.3 | 8,059 | 9,561 | 14.32 | 18,040 | 0.8504 | 0.9172 | 2.3095 | 1.54 | 1 | 820 | 6.88 | 70 | Clean |
|  | `674533ba` | 650871 | 60.6 | 10,946 | 12,084 | 24.22 | 30,438 | 0.834 | 0.8722 | 2.2399 | 1.60 | 1 | 907 | 7.23 | 403 | Clean |
|  | 0.4.0 | 650872 | 18.2 | 93.5 | 155.3 | 8.36 | 0 | 0.9014 | 0.9834 | 2.4556 | 1.52 | 0 | 785 | 7.07 | 39 | Clean |
|  | `674533ba` | 650872 | 54.2 | 8,735 | 9,899 | 25.51 | 18,706 | 0.8792 | 0.9157 | 2.3389 | 1.65 | 0 | 905 | 7.58 | 108 | Clean |

| Seeds 650871; 650872 | 0.4.0 | `674533ba` |
|---|--:|--:|
| `outage`: normal after, s | 14; 9 | 14; 13 |
| `outage`: submits whose outcome the trader never learned | 239; 41 | 75; 95 |
| `order-path`: p99 at 6,000, 9,000 and 12,000 a second | 42, 130, 8,931; 22, 54, 108 | 80, 398, 11,361; 56, 197, 9,115 |

Normal means that 95% of `ioc` orders end within 150 ms, in every later second.

## Simulated and storage figures

Time buys fills, if size comes back. This is one seed of the simulated peak, at `674533ba`:

```
./crossvenue sim scenarios/desk-peak.yaml --seed 9101 --set orders.workForMs=N \
  --set cluster.routers=1 --set market.updatesPerSec=20000 --set warmupSec=5 --set durationSec=35
```

| `workForMs` | 0 | Not given | 300 | 3,000 |
|---|--:|--:|--:|--:|
| p99 to done, ms | 42 | 95 | 302 | 832 |
| Size filled | 80% | 91% | 92% | 99% |
| Cents saved a contract | 2.18 | 2.40 | 2.38 | 2.48 |

In one run of `OrderStoreBenchmark` on older code, recorded in `c3966a14`, 3 million orders took 750 MB of disk, and opened in 1.7 s after a kill. A lookup took about 50 µs, with a p99 of 130 µs, from the page cache.

## What is not explained

- `674533ba` refused thousands of orders in one `desk-peak`, one `failover` and two runs of `standing-book`, all in disturbed turns. Each was slowest in its first ten timed seconds, which suggests a cold start that was short of CPU.
  0.4.0 refused none on `desk-peak`, even in a turn that waited 2,015 s. [On the same few cores](cold-on-few-cores.md), the new code is worse too.
- Sharing the machine saved time, but may have added to the disturbance, and the medians of those runs say little.
- The quiet `big-night` of `674533ba` had two elections for one kill.
- The first run of `1246236c` took 114 s from start to audit, and the others about 90.
