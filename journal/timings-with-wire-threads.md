# Timings with wire threads

This times `5111be40`, in which each shard has [a wire thread](wire-thread.md), against 0.6.0 (`4ab8474e`). It follows [the earlier method](timings-after-less-work.md#method), on one virtual machine with 32 AMD EPYC cores, with seeds 740101 to 740103.
No run was repeated or left out, and all 17 audits were clean.

**The median p99 missed its target in both `big-night` and `desk-peak`.** The host withheld much CPU from two of the three pairs of `big-night`. In the quiet pair its p99 fell from 3,063 ms to 94. In the most disturbed pair, the new code refused 8,868 orders.

## Every run

Each turn ran `big-night` for 42 timed seconds and `desk-peak` for 30, which leaves out its burst. The new code's turns went on with `broker-night` for 42. Its first also had `big-night-doubled`, and its second `big-night` with `--set 'cluster.ownShards=[C0]'`, each for 42.

Times are in ms, and a refused order lasts until the run's end. Children and messages are for each order. Messages are children, cancels and queries over the whole run, divided by all orders, so refusals lower them.
"Withheld" is the steal time in `/proc/stat`, summed over the cores, from the run's start to the end of its audit. It does not say in which seconds the CPU was withheld.

| Scenario | Seed | Code | To done: p50 / p99 / p99.9 | To a venue: p50 | Refused | Filled, % | Surplus, cents | Children | Messages | Routers' cores | Withheld, s |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `big-night` | 740101 | 0.6.0 | 28.3 / 3,063 / 6,924 | 4.9 | 12 | 95.0 | 2.756 | 1.49 | 1.88 | 9.6 | 5 |
| | | Now | 21.5 / 93.9 / 206 | 4.0 | 0 | 94.9 | 2.642 | 1.34 | 1.60 | 8.0 | 6 |
| | 740102 | 0.6.0 | 719 / 51,638 / 55,910 | 121 | 36,176 | 69.3 | 2.092 | 1.51 | 1.54 | 9.7 | **885** |
| | | Now | 51.6 / 50,844 / 51,586 | 14.2 | 8,868 | 88.5 | 2.476 | 1.36 | 1.58 | 9.6 | **1,022** |
| | 740103 | 0.6.0 | 31.3 / 49,918 / 50,661 | 6.0 | 9,626 | 89.4 | 2.641 | 1.55 | 1.85 | 10.7 | **166** |
| | | Now | 25.5 / 633 / 1,120 | 5.2 | 0 | 94.0 | 2.687 | 1.33 | 1.59 | 9.1 | **323** |
| `desk-peak` | 740101 | 0.6.0 | 20.6 / 93.6 / 505 | 2.1 | 0 | 94.5 | 2.519 | 2.97 | 3.90 | 4.03 | 1 |
| | | Now | 18.7 / 78.1 / 352 | 1.7 | 0 | 92.7 | 2.518 | 2.09 | 2.73 | 3.70 | 1 |
| | 740102 | 0.6.0 | 23.5 / 99.4 / 452 | 2.9 | 0 | 95.4 | 2.537 | 2.86 | 3.69 | 4.96 | **105** |
| | | Now | 21.2 / 189 / 437 | 1.8 | 0 | 95.0 | 2.507 | 2.11 | 2.86 | 4.73 | **301** |
| | 740103 | 0.6.0 | 21.3 / 92.2 / 527 | 2.4 | 0 | 93.7 | 2.405 | 3.01 | 3.85 | 4.30 | 1 |
| | | Now | 18.3 / 83.3 / 616 | 1.7 | 0 | 94.3 | 2.428 | 2.15 | 2.73 | 3.74 | 1 |
| `broker-night` | 740101 | Now | 22.5 / 103 / 205 | 3.8 | 0 | 96.4 | 2.645 | 1.55 | 1.80 | 7.6 | 1 |
| | 740102 | Now | 23.1 / 187 / 313 | 3.9 | 0 | 94.2 | 2.631 | 1.47 | 1.74 | 7.7 | **18** |
| | 740103 | Now | 22.1 / 117 / 194 | 3.9 | 0 | 96.7 | 2.826 | 1.48 | 1.74 | 7.6 | **52** |
| `big-night-doubled` | 740101 | Now | 31.4 / 2,242 / 4,952 | 7.3 | 9 | 91.3 | 2.579 | 1.39 | 1.68 | 13.0 | **76** |
| C0 reserved | 740102 | Now | 29.5 / 183 / 336 | 7.1 | 0 | 94.0 | 2.598 | 1.35 | 1.62 | 10.5 | **293** |

These are the calm (0 to 10 s), the first rush (10 to 15), and the rush with the leader's death (32 to 37). The last column is the longest gap in the whole run.

| Scenario | Seed | Code | p99 of the three parts | Hot leader idle, % | Longest gap without a child |
|---|---|---|--:|--:|--:|
| `big-night` | 740101 | 0.6.0 | 77 / 6,140 / 915 | | 137 |
| | | Now | 67 / 102 / 160 | 36 / 6 / 18 | 80 |
| | 740102 | 0.6.0 | 54,010 / 51,847 / 30,055 | | 1,076 |
| | | Now | 277 / 51,334 / 384 | 23 / 13 / 11 | 141 |
| | 740103 | 0.6.0 | 157 / 50,427 / 1,207 | | 213 |
| | | Now | 84 / 948 / 211 | 25 / 5 / 17 | 78 |
| `broker-night` | 740101 | Now | 75 / 128 / 148 | 36 / 4 / 20 | 70 |
| | 740102 | Now | 77 / 260 / 122 | 36 / 5 / 24 | 73 |
| | 740103 | Now | 71 / 153 / 123 | 38 / 3 / 20 | 78 |
| `big-night-doubled` | 740101 | Now | 104 / 4,128 / 374 | 30 / 5 / 10 | 97 |
| C0 reserved | 740102 | Now | 88 / 232 / 256 | 42 / 9 / 25 | 117 |

## Targets

| | 0.6.0 | Target | Now: median (worst) | |
|---|--:|--:|--:|---|
| `big-night`: p99 | 49,918 | 120 | 633 (50,844) | **Missed.** The one quiet run met it. |
| Refused | 9,626 | 0 | 0 (8,868) | **Missed** in one run |
| With C0 reserved: p99 | | 100 | 183 | **Missed,** in one disturbed run |
| Doubled: p99; refused | | 250; 0 | 2,242; 9 | **Missed,** in one disturbed run |
| `broker-night`: p99 over `big-night`'s; refused | | 1.25; 0 | 1.10 in the quiet turn; 0 (0) | Met in the one turn that can judge the ratio |
| `desk-peak`: p99 | 93.6 | 78 | 83.3 (189) | **Missed** in all three runs |
| p99.9 | 505 | 500 | 437 (616) | Met by the median, and missed in one quiet run |
| Children | 2.97 | 2.05 | 2.11 (2.15) | **Missed** |
| Messages | 3.85 | 2.7 | 2.73 (2.86) | **Missed** |
| Routers' cores | 4.30 | 0.75 times that | 3.74 (4.73), or 0.87 times | **Missed** |
| p50 to a venue | 2.4 | No slower | 1.7 (1.8) | Met |

The designs that were tried for each miss are in [the wire thread](wire-thread.md#targets), [the peak](peak-near-its-limit.md#targets) and [an order's cost](orders-on-each-machine.md#the-targets).

## What can be concluded

- **On quiet cores, `big-night` can meet its target.** The 94 ms here agrees with the 90 of [an earlier single run](wire-thread.md#timed). Two runs are not the median of three that the target asks for.
- **The new code bears a slow host better, but does not withstand it.** It had the lower p99 and fewer refusals in all three pairs, though more CPU was withheld from it each time.
- **The first rush leaves little slack.** In the quiet runs the hot leader was idle for 4 to 6% of it. With only 18 s withheld, that rush's p99 in `broker-night` was 260 ms, and the leader's queue was 82% of its slowest orders' time.
- **`desk-peak`'s p99 fell by 16 and 9 ms in its two quiet pairs,** with about 30% fewer children and messages, on 0.92 and 0.87 of the cores. In the disturbed pair the new code was the slower, and had three times as much withheld.
- **The doubled night's one run made orders wait, and refused few.** It refused 9, against 5,421 in an earlier, shorter run with another seed. Its first rush had a p99 of 4.1 s, and the leader's queue was 99% of the slowest orders' time.

## What cannot

- **The medians of `big-night` describe the host as much as the code.** They cannot be compared with [the earlier 216 ms](timings-after-one-crumb.md), which was also disturbed.
- **Three pairs cannot judge the price, and two of the quiet ones are worse than its bounds.** `big-night` lost 4.1% of its surplus, and `desk-peak` filled 1.7 points less at seed 740101. The other quiet pair of `desk-peak` filled 0.6 points more.
  Two earlier quiet pairs of `big-night` also lost surplus, [5%](a-full-leader.md#the-price) and [2.5%](timings-after-one-crumb.md#what-can-be-concluded). A single simulated pair can differ by 7%, but three losses deserve a look, and no cause was traced.
  The evidence that the price was kept is from paired simulations of [the peak](peak-near-its-limit.md#targets) and of [rushes](a-full-leader.md#the-price), where CPU is free.
- **Whether a reserved shard still helps.** Its one run had under a third as much withheld as that turn's `big-night`.
- **The code has changed since.** `5636339d` took out a new leader's [short turns](a-shorter-takeover.md#the-four-changes-timed), which acted in the second rush. That was not timed.

## Not run

The time ran out before two planned runs: an audited `order-path` at 6,000 orders a second for 30 s on 12 cores, and `waiting-stops` with stops that stay out of reach.

A larger `stopReach` does not make all stops wait. The load clamps a stop to between 0.01 and 0.99, and fair prices wander between 0.03 and 0.97, so a stop can still be reached however far it was asked to be.
We replayed the fair prices of the three seeds. With 740101 and 740102, one of the two busiest contracts came within a cent of its bound before the run's end. With 740103 only less busy ones did, so that seed suits such a run of 30 timed seconds.
