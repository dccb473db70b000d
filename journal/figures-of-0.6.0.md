# Figures of 0.6.0

These are the timed runs behind [Performance](../docs/performance.md). The question was what the fixes since 0.5.0 cost. At the peak, the median p99 rose by 19% and the children for each order by 41%. In `failover` they rose by 28% and 38%.

## Method

Each row is one `./crossvenue run scenarios/NAME.yaml --set durationSec=N --seed S --out D` on real processes, on a fresh virtual machine with 32 AMD EPYC cores and 128 GiB that ran nothing else.
Each turn played `desk-peak` for 30 s, `failover` for 45 and `big-night` for 42, one after another. 0.5.0 (`d357554b`) and `bb3df26c` took turns, the older first. Each ran its own load, venues and audit, on the same scenario files. No run was repeated or left out.

Two fixes came after `bb3df26c`, and were not timed. `7bd7d560` is in the Kalshi adapter, which these scenarios do not use. `076ba8f1` changes how the audit trail is written when a router stops.

[0.5.0's own figures](figures-of-0.5.0.md) gave `desk-peak` and `failover` 16 cores beside another load, so they do not compare with these.

## Each turn

The host had other tenants. Which scenario a turn's wait for it fell in is not known. CPU is that of the whole machine, with the load and the venues.

| Seed | Code | Waited for the host, s | Length, s | CPU, s |
|---|---|--:|--:|--:|
| 830201 | 0.5.0 | 6 | 316 | 2,700 |
| 830201 | `bb3df26c` | 4 | 314 | 2,792 |
| 830202 | 0.5.0 | 56 | 291 | 2,704 |
| 830202 | `bb3df26c` | **338** | 297 | 2,991 |
| 830203 | 0.5.0 | 13 | 292 | 2,681 |
| 830203 | `bb3df26c` | 8 | 290 | 2,803 |

## Every run

Times are in ms. A refused order counts as lasting until the run's end. The gap is the longest in acknowledgements.

| Scenario | Code | Seed | p50 to done | p99 | p99.9 | Longest | p50 to a venue | Refused | `fillShare` | `surplusCents` | Children | Gap | Audit |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|
| `desk-peak` | 0.5.0 | 830201 | 19.0 | 79.0 | 315 | 1,306 | 1.81 | 0 | 0.954 | 2.471 | 2.12 | 21 | Clean |
|  | `bb3df26c` | 830201 | 20.6 | 95.1 | 423 | 2,002 | 2.25 | 0 | 0.959 | 2.515 | 2.91 | 19 | Clean |
|  | 0.5.0 | 830202 | 18.8 | 76.2 | 386 | 2,454 | 1.71 | 0 | 0.942 | 2.519 | 2.09 | 18 | Clean |
|  | `bb3df26c` | 830202 | 20.5 | 91.8 | 473 | 1,614 | 2.26 | 0 | 0.946 | 2.486 | 2.97 | 21 | Clean |
|  | 0.5.0 | 830203 | 19.5 | 83.1 | 490 | 2,481 | 1.88 | 0 | 0.937 | 2.434 | 2.10 | 19 | Clean |
|  | `bb3df26c` | 830203 | 20.7 | 94.2 | 629 | 2,337 | 2.28 | 0 | 0.953 | 2.446 | 3.02 | 21 | Clean |
| `failover` | 0.5.0 | 830201 | 22.1 | 139.5 | 462 | 1,366 | 2.50 | 0 | 0.945 | 2.481 | 2.12 | 58 | Clean |
|  | `bb3df26c` | 830201 | 24.2 | 176.6 | 457 | 2,012 | 3.06 | 0 | 0.953 | 2.498 | 2.94 | 98 | Clean |
|  | 0.5.0 | 830202 | 22.5 | 138.3 | 426 | 1,678 | 2.56 | 0 | 0.938 | 2.442 | 2.15 | 83 | Clean |
|  | `bb3df26c` | 830202 | 28.1 | 252.9 | 583 | 3,223 | 3.88 | 0 | 0.942 | 2.450 | 2.91 | 93 | Clean |
|  | 0.5.0 | 830203 | 21.8 | 137.2 | 441 | 2,681 | 2.49 | 0 | 0.940 | 2.473 | 2.07 | 102 | Clean |
|  | `bb3df26c` | 830203 | 22.7 | 162.8 | 571 | 2,522 | 2.62 | 0 | 0.947 | 2.463 | 2.92 | 82 | Clean |
| `big-night` | 0.5.0 | 830201 | 23.5 | 629.0 | 887 | 1,310 | 4.03 | 0 | 0.959 | 2.715 | 1.38 | 411 | Clean |
|  | `bb3df26c` | 830201 | 25.0 | 2,344.1 | 5,160 | 7,637 | 4.35 | 3 | 0.956 | 2.726 | 1.48 | 76 | Clean |
|  | 0.5.0 | 830202 | 25.2 | 1,302.0 | 2,628 | 5,520 | 4.26 | 1 | 0.960 | 2.676 | 1.35 | 102 | Clean |
|  | `bb3df26c` | 830202 | 33.6 | 49,370.9 | 50,552 | 51,623 | 6.86 | 7,169 | 0.900 | 2.529 | 1.46 | 172 | Clean |
|  | 0.5.0 | 830203 | 24.4 | 908.9 | 1,728 | 4,722 | 4.13 | 0 | 0.926 | 2.515 | 1.33 | 93 | Clean |
|  | `bb3df26c` | 830203 | 25.0 | 955.0 | 1,647 | 4,890 | 4.27 | 0 | 0.931 | 2.552 | 1.45 | 93 | Clean |

## Earlier runs of `big-night`

These had 42 timed seconds on the same kind of machine, with the versions alternating. `a0798add` is 28 commits before `bb3df26c`.

| Code | Seed | p50 to done | p99 | Refused | `fillShare` | Children | Audit | Waited for the host, s |
|---|---|--:|--:|--:|--:|--:|---|--:|
| 0.5.0 | 830101 | 33.0 | 49,600 | 6,764 | 0.910 | 1.40 | Clean | 330 |
| `a0798add` | 830101 | 29.5 | 50,118 | 7,560 | 0.909 | 1.58 | Clean | 67 |
| 0.5.0 | 830102 | 25.7 | 1,234 | 0 | 0.937 | 1.32 | Clean | 5 |
| `a0798add` | 830102 | 26.7 | 1,392 | 0 | 0.925 | 1.45 | Clean | 2 |
| 0.5.0 | 830103 | 62.4 | 73,087 | 20,747 | 0.798 | 1.43 | 2 `fill-after-expiry` | 17 |
| `a0798add` | 830103 | 35.0 | 47,766 | 8,019 | 0.869 | 1.55 | Clean | 209 |

## What is not explained

- The slowdown was not traced to any fix. [The simulator](price-against-0.5.0.md) also shows more children, and puts them down to crumbs.
- The wait for the host does not explain every bad `big-night`. 0.5.0 refused 20,747 orders in a turn that waited 17 s, and `bb3df26c` had a p99 of 2,344 ms against 629 in the quietest pair.
