# Timings after the redesign's fixes

The question was whether `f273b42c` meets the targets for routing and for rate that [the redesign first missed](timings-after-the-redesign.md). It still misses every p99 target that was timed, though each p99 is far below 0.4.0's.
The median p99 to done fell from 175 to 84 ms on `desk-peak`, and from 1,599 to 176 on `standing-book`. `big-night` refused 3 orders in three runs, where 0.4.0 refused 26,588, but its p99 is 1,569 ms.
`standing-book` earns about 3% less surplus than 0.4.0 and uses more CPU.

## Method

Each row is one `./crossvenue run FILE --set durationSec=N --seed S` on real processes, with no profiler, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
0.4.0 (`438e1616`) alternated with `f273b42c`, and each turn played the three scenarios one after another. Each commit ran its own load, venues and audit. No run was left out.

- `desk-peak` had 30 timed seconds of its 60. Its burst was moved from second 30 to second 15, so it is twice its usual share of the orders.
- `standing-book` had 40 timed seconds.
- `big-night` had 42 timed seconds of its 50, which keeps both rushes and the leader's kill. The earlier timings had 20, so the two do not compare.

**The host disturbed 0.4.0 more in the first two pairs, and `f273b42c` far more in the third.** These are the seconds for which the machine's CPUs waited for the host's in each turn.
Which scenarios they fell in is not known. In the last turn, `big-night` is the only one whose p50 and p99 are worse than on both other seeds.

| Seed | 0.4.0: waited | CPU seconds used | `f273b42c`: waited | CPU seconds used |
|---|--:|--:|--:|--:|
| 930811 | 30.1 | 3,116 | 7.7 | 3,046 |
| 930812 | 19.6 | 3,091 | 2.1 | 2,851 |
| 930813 | 59.2 | 3,116 | 324.3 | 3,063 |

## Every run

Times are in ms. A refused order counts as lasting until the run's end. CPU is the routers' microseconds for each parent, and cores are the three routers' together.

| Scenario, commit | Seed | p50 to done | p99 | p99.9 | p50 to a venue | Refused | `fillShare` | `orderFillShare` | `surplusCents` | Children | Elections | CPU | Cores |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `desk-peak`, 0.4.0 | 930811 | 20.7 | 157 | 327 | 2.2 | 0 | 0.9073 | 0.9593 | 2.383 | 2.42 | 0 | 5,241 | 3.58 |
| | 930812 | 21.9 | 175 | 354 | 2.7 | 0 | 0.8995 | 0.9557 | 2.343 | 2.46 | 0 | 5,583 | 3.78 |
| | 930813 | 21.4 | 208 | 420 | 2.4 | 0 | 0.9197 | 0.9670 | 2.460 | 2.46 | 0 | 5,410 | 3.71 |
| `desk-peak`, `f273b42c` | 930811 | 19.8 | 84 | 350 | 1.9 | 0 | 0.9092 | 0.9563 | 2.336 | 2.15 | 0 | 4,994 | 3.42 |
| | 930812 | 18.8 | 85 | 425 | 1.7 | 0 | 0.9097 | 0.9563 | 2.353 | 2.21 | 0 | 4,630 | 3.15 |
| | 930813 | 18.8 | 81 | 372 | 1.7 | 0 | 0.9305 | 0.9693 | 2.471 | 2.15 | 0 | 4,633 | 3.17 |
| `standing-book`, 0.4.0 | 930811 | 95.7 | 1,599 | 4,336 | 37.8 | 0 | 0.9051 | 0.9323 | 2.335 | 2.48 | 0 | 6,300 | 4.30 |
| | 930812 | 50.2 | 1,526 | 2,973 | 12.8 | 3 | 0.9083 | 0.9441 | 2.385 | 2.49 | 0 | 7,059 | 4.76 |
| | 930813 | 133.0 | 2,179 | 4,648 | 53.6 | 0 | 0.9066 | 0.9189 | 2.410 | 2.31 | 0 | 6,966 | 4.74 |
| `standing-book`, `f273b42c` | 930811 | 33.7 | 180 | 463 | 6.3 | 0 | 0.8947 | 0.9359 | 2.275 | 2.14 | 0 | 7,523 | 5.14 |
| | 930812 | 28.9 | 151 | 468 | 4.4 | 0 | 0.9157 | 0.9534 | 2.318 | 2.15 | 0 | 7,579 | 5.12 |
| | 930813 | 31.6 | 176 | 853 | 5.6 | 0 | 0.9008 | 0.9390 | 2.317 | 2.17 | 0 | 7,463 | 5.06 |
| `big-night`, 0.4.0 | 930811 | 33.9 | 49,009 | 49,368 | 5.5 | 10,076 | 0.8526 | 0.8367 | 2.460 | 1.52 | 1 | 3,421 | 11.05 |
| | 930812 | 35.5 | 47,058 | 47,398 | 5.8 | 7,807 | 0.8590 | 0.8537 | 2.522 | 1.52 | 1 | 3,344 | 10.95 |
| | 930813 | 33.2 | 49,299 | 49,725 | 5.0 | 8,705 | 0.8554 | 0.8523 | 2.558 | 1.53 | 1 | 3,180 | 10.40 |
| `big-night`, `f273b42c` | 930811 | 25.2 | 1,569 | 2,705 | 4.3 | 0 | 0.9388 | 0.9466 | 2.635 | 1.37 | 1 | 2,544 | 8.82 |
| | 930812 | 23.6 | 1,133 | 1,776 | 3.9 | 0 | 0.9326 | 0.9432 | 2.627 | 1.35 | 1 | 2,270 | 7.86 |
| | 930813 | 31.1 | 2,351 | 5,692 | 6.2 | 3 | 0.9311 | 0.9409 | 2.747 | 1.32 | 1 | 2,758 | 9.60 |

All nine runs of `f273b42c` passed their audits. 0.4.0's `standing-book` had one `late-final` with each of seeds 930812 and 930813, where an order ended 16 s after it was due.

## Against the targets

| Issue | Target | `f273b42c` | Verdict |
|---|---|---|---|
| 41 | `desk-peak`: a p99 of 80 | Median 84, worst 85 | Missed |
| 41 | `desk-peak`: a p99.9 under 500 | Median 372, worst 425 | Met, as by 0.4.0 |
| 41 | `desk-peak`: 2.1 children for each parent | Median 2.15, worst 2.21 | Missed |
| 41 | `standing-book`: a p99 of 130 | Median 176, worst 180 | Missed |
| 41 | `big-night`: a p99 of 100 | Median 1,569, worst 2,351 | Missed |
| 41 | `big-night`: none refused | 0, 0 and 3 | Met in two runs, and missed in the most disturbed turn |
| 42 | `desk-peak`: 0.65 times 0.4.0's router cores | 3.17 against 3.71, or 0.85 times | Missed |
| 42 | `desk-peak`: no slower to a venue | 1.7 against 2.4 | Met in every pair |

The target for price lets surplus fall by 1%, `fillShare` by a point and `orderFillShare` by 0.3. It judges them on [paired simulated seeds](price-against-0.4.0.md), which these are not.
These are the mean changes from 0.4.0 over the three real pairs. **`standing-book` lost more surplus than that in every pair**, which the simulated pairs do not show. The loss was [traced later](where-surplus-went.md).

| Scenario | Surplus, % (range) | `fillShare`, points | `orderFillShare`, points |
|---|--:|--:|--:|
| `desk-peak` | -0.4 (-2.0 to +0.5) | +0.8 | 0.0 |
| `standing-book` | -3.1 (-3.9 to -2.6) | -0.3 | +1.1 |
| `big-night` | +6.2 (+4.2 to +7.4) | +7.9 | +9.6 |

These targets were not timed here: `failover`, `hot-contract`, `price-run`, `sick-venue` and the comparison with 0.3.0's fills, and all the targets for rate but those on `desk-peak`.

## Where to look next

`big-night`'s tail comes mostly from its first, one-sided rush, and much less from the kill. This is the p99 of `f273b42c` in each ten seconds.

| Seed | From second 0 | 10 (first rush) | 20 | 30 (second rush and kill) | 40 |
|---|--:|--:|--:|--:|--:|
| 930811 | 74 | 2,134 | 73 | 405 | 83 |
| 930812 | 73 | 1,514 | 76 | 232 | 77 |
| 930813 | 95 | 4,073 | 81 | 371 | 143 |

These are the mean cores of the busiest shard threads, and of the second threads that take over their sockets, in the order of the seeds.

| Scenario, shard | 0.4.0: `shard-N` | `f273b42c`: `shard-N` | `f273b42c`: `sockets-shard-N` |
|---|---|---|---|
| `desk-peak` | 0.91, 0.94, 0.92 | 0.80, 0.79, 0.79 | 0.20, 0.10, 0.06 |
| `standing-book` | 0.98, 0.98, 0.97 | 0.98, 0.98, 0.98 | 0.33, 0.35, 0.32 |
| `big-night`, 0 | 0.82, 0.82, 0.82 | 0.72, 0.70, 0.74 | 0.20, 0.15, 0.19 |
| `big-night`, 1 | 0.65, 0.65, 0.62 | 0.54, 0.49, 0.60 | 0.01, 0, 0.01 |
| `big-night`, 2 | 0.87, 0.88, 0.85 | 0.72, 0.66, 0.76 | 0.10, 0.03, 0.08 |

On `standing-book` the leader's thread is still full, even with the second thread's help, and the routers use 5.12 cores against 0.4.0's 4.74. The second thread also came into use in every run of `desk-peak`.
