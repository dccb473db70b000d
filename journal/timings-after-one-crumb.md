# Timings after one crumb

This times `4e3bb92d` against 0.6.0 (`4ab8474e`), by [the earlier method](timings-after-less-work.md#method), on 32 AMD EPYC cores with seeds 680101 to 680103.
The newer code's turn also ran `big-night` with `--set 'cluster.ownShards=[C0]'`. No run was repeated or left out, and all 15 audits were clean.

**The median p99 missed its target in both scenarios, and narrowly met it with C0 on a reserved shard.** The host withheld much CPU from the first two pairs of `big-night`. In the quietest pair, its p99 fell from 2,849 ms to 120.

## Every run

Times are ms to done, and a refused order lasts until the run's end. Children and messages are for each order. Messages are children, cancels and queries over the whole run.
"Withheld" is the steal time in `/proc/stat`, from the run's start to the end of its audit.

| Scenario | Seed | Code | p50 / p90 / p99 / p99.9 | Refused | Filled, % | Surplus, cents | Children | Messages | Routers' cores | Withheld, s |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `big-night` | 680101 | 0.6.0 | 73 / 2,907 / 48,934 / 49,834 | 12,307 | 86.7 | 2.474 | 1.45 | 1.83 | 12.2 | **507** |
| | | Now | 32 / 668 / 2,084 / 4,000 | 1 | 93.0 | 2.603 | 1.30 | 1.56 | 10.5 | **113** |
| | | C0 reserved | 26 / 72 / 198 / 353 | 0 | 93.3 | 2.526 | 1.30 | 1.58 | 11.8 | **36** |
| | 680102 | 0.6.0 | 37 / 1,972 / 50,261 / 51,032 | 10,776 | 87.2 | 2.385 | 1.46 | 1.85 | 11.5 | **70** |
| | | Now | 27 / 67 / 216 / 344 | 0 | 93.6 | 2.481 | 1.33 | 1.58 | 9.2 | **109** |
| | | C0 reserved | 23 / 51 / 99 / 239 | 0 | 92.8 | 2.444 | 1.33 | 1.60 | 9.8 | 1 |
| | 680103 | 0.6.0 | 32 / 939 / 2,849 / 5,957 | 8 | 93.3 | 2.602 | 1.43 | 1.84 | 10.3 | 23 |
| | | Now | 22 / 53 / 120 / 229 | 0 | 93.1 | 2.537 | 1.33 | 1.59 | 7.9 | 6 |
| | | C0 reserved | 21 / 45 / 89 / 201 | 0 | 93.4 | 2.595 | 1.31 | 1.58 | 9.0 | 7 |
| `desk-peak` | 680101 | 0.6.0 | 36 / 69 / 146 / 665 | 0 | 94.7 | 2.480 | 2.71 | 3.53 | 5.5 | **15** |
| | | Now | 24 / 48 / 93 / 343 | 0 | 94.5 | 2.452 | 2.08 | 2.65 | 5.1 | 1 |
| | 680102 | 0.6.0 | 24 / 46 / 101 / 514 | 0 | 93.5 | 2.367 | 2.88 | 3.78 | 4.8 | 0 |
| | | Now | 21 / 42 / 84 / 434 | 0 | 94.3 | 2.391 | 2.09 | 2.70 | 4.3 | 0 |
| | 680103 | 0.6.0 | 22 / 44 / 101 / 417 | 0 | 95.6 | 2.489 | 2.93 | 3.80 | 4.3 | 0 |
| | | Now | 18 / 39 / 79 / 439 | 0 | 94.6 | 2.481 | 2.08 | 2.66 | 3.4 | 0 |

These are the calm (0 to 10 s), the first rush (10 to 15), and the rush with the leader's death (32 to 37):

| Seed | `big-night`: p99 | Hot leader idle, % | C0 reserved: p99 | Hot leader idle, % |
|---|--:|--:|--:|--:|
| 680101 | 85 / 2,934 / 864 | 2 / 1 / 7 | 86 / 228 / 290 | 20 / 1 / 7 |
| 680102 | 82 / 126 / 322 | 7 / 2 / 4 | 77 / 109 / 181 | 31 / 4 / 11 |
| 680103 | 69 / 129 / 195 | 20 / 2 / 7 | 71 / 101 / 141 | 34 / 6 / 24 |

## Targets

| | Target | Median (worst) | |
|---|--:|--:|---|
| `big-night`: p99 | 120 | 216 (2,084) | Missed |
| Refused | 0 | 0 (1) | Missed in one run |
| With C0 reserved: p99 | 100 | 98.9 (198) | Met, narrowly |
| `desk-peak`: p99 | 78 | 84 (93) | Missed |
| p99.9 | 500 | 434 (439) | Met |
| Children | 2.05 | 2.08 (2.09) | Missed |
| Messages | 2.7 | 2.66 (2.703) | Met |

The issues' other targets were not measured here.

## What can be concluded

- `desk-peak`'s p99 fell by 17 and 22 ms in its two undisturbed pairs, with about 29% fewer messages.
- `big-night` was faster in every pair, but the runs do not say by how much. They are too disturbed to compare with the earlier 158 ms.
- The machine's speed drifted even where little was withheld: both versions were fastest, on the fewest cores, in the last pair.
- Three pairs cannot judge the price. The quietest `big-night` pair lost 2.5% of its surplus, and `desk-peak`'s fills changed by -1.0 to +0.8 points.

## What stands in the way

- **The hot leader is still full,** idle for 1 or 2% of the first rush. Its queue is 51 to 99% of the slowest orders' time there, and a slow host brings the seconds back.
- **The rush with the leader's death** is the slowest part in five runs of six. The queue is 59 to 95% of its slowest orders' time, and having no leader at most 11%.
- **In `desk-peak`,** trips to venues and waits for size are 63 to 76% of the slowest orders' time.
