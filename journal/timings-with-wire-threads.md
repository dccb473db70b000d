# Timings with wire threads

This times `5111be40`, in which each shard has [a wire thread](wire-thread.md), against 0.6.0 (`4ab8474e`). It follows [the earlier method](timings-after-less-work.md#method), on one virtual machine with 32 AMD EPYC cores, with seeds 740101 to 740103.
No run was repeated or left out, and all 17 audits were clean.

**The median p99 missed its target in both `big-night` and `desk-peak`.** The host withheld much CPU from two of the three pairs of `big-night`. In the quiet pair its p99 fell from 3,063 ms to 94. In the most disturbed pair, the new code refused 8,868 orders.

[A second set](#a-second-set-of-big-night) of three pairs came later, and looks into the price. The sections before it describe the first set alone.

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

## A second set of big-night

Three quiet pairs had each shown less surplus than 0.6.0, while simulations showed no loss. We guessed that 0.6.0 gains by being seconds late in the first rush, and ran three more pairs to see where the difference lies.
They timed `7eac41dc`, which no longer has a new leader's short turns, on the same kind of machine. Each turn ran only `big-night`, for 42 timed seconds. No run was repeated or left out, and all six audits were clean.

| Seed | Code | To done: p50 / p99 / p99.9 | Refused | Filled, % | Surplus, cents | Children | Withheld, s |
|---|---|--:|--:|--:|--:|--:|--:|
| 760101 | 0.6.0 | 38.3 / 49,576 / 50,278 | 10,909 | 88.8 | 2.514 | 1.47 | **457** |
| | Now | 31.5 / 1,130 / 2,064 | 0 | 95.3 | 2.642 | 1.34 | **521** |
| 760102 | 0.6.0 | 59.8 / 50,350 / 51,297 | 10,321 | 86.6 | 2.497 | 1.45 | **667** |
| | Now | 21.1 / 86.6 / 181 | 0 | 95.4 | 2.641 | 1.35 | **112** |
| 760103 | 0.6.0 | 27.9 / 2,837 / 5,974 | 9 | 93.3 | 2.552 | 1.46 | 1 |
| | Now | 21.4 / 92.5 / 231 | 0 | 92.8 | 2.496 | 1.33 | 2 |

This set's median p99 of 92 ms meets the target of 120. **Over both sets, three of the six runs missed it, and the median of about 364 misses it too.** The three that met it had at most 112 s withheld, and the others at least 323.

### Where the surplus differs

Each cell has the filled share in % and the surplus in cents, for the `ioc` orders due in that part. They come from the final reports in `client.jsonl`, and their totals match the audit's. A refused order counts as unfilled.

| Seed | Code | Calm, 0 to 10 s | First rush, 10 to 15 s | The rest | The rush on C0 | The rush on other contracts | p50 to done in the rush on C0, ms |
|---|---|--:|--:|--:|--:|--:|--:|
| 760101 | 0.6.0 | 97.8; 2.814 | 59.8; 1.671 | 96.5; 2.727 | 31.1; 0.819 | 90.1; 2.566 | Most had no final report |
| | Now | 97.9; 2.873 | 87.0; 2.305 | 97.5; 2.687 | 76.1; 1.843 | 98.5; 2.792 | 693 |
| 760102 | 0.6.0 | 95.7; 2.851 | 54.4; 1.527 | 95.2; 2.727 | 24.1; 0.512 | 88.9; 2.680 | Most had no final report |
| | Now | 99.0; 2.924 | 88.7; 2.187 | 96.7; 2.708 | 79.4; 1.460 | 99.2; 3.013 | 36 |
| 760103 | 0.6.0 | 96.5; 2.751 | 89.1; 2.460 | 93.7; 2.519 | 79.5; 2.025 | 99.4; 2.927 | 1,151 |
| | Now | 95.9; 2.711 | 78.0; 1.980 | 96.7; 2.598 | 58.7; 1.135 | 98.8; 2.887 | 41 |

- **The one quiet pair lost 2.2% of its surplus, so four quiet pairs of four have now lost some.** The other two pairs gained 5 and 6%, but only in runs in which 0.6.0 refused over 10,000 orders.
- **That pair's loss is in the first rush, on C0.** There the new code filled 21 points less, with 44% less surplus. That costs the whole run 0.092 cents, which is more than its net loss of 0.056. The calm lost 1.5%, and the rest gained 3.1%.
- **This fits the guess, but does not prove it.** 0.6.0 took 1.2 s at the median for those orders and 5.9 s at the p99, so the books had longer to refill. It is one pair, and no run delayed the new code on purpose. [Later runs did](a-late-order-saves-more.md), and found that the gain came from a fall in the price.

### Simulated pairs

These ran the whole of `hot-shard`, unmodified, on 0.6.0 and on `4887078c`. CPU is free there, so neither version falls seconds behind. All 16 audits were clean. Each cell has 0.6.0 first.

| Seed | Filled, % | Surplus, cents | p99, ms |
|---|--:|--:|--:|
| 750101 | 84.1; 84.7 | 1.989; 1.989 | 92; 76 |
| 750102 | 86.0; 81.5 | 2.065; 2.048 | 101; 82 |
| 750103 | 87.3; 85.4 | 2.212; 2.230 | 104; 74 |
| 750104 | 80.8; 83.9 | 1.985; 1.996 | 128; 75 |
| 750105 | 84.7; 84.7 | 2.104; 2.066 | 102; 74 |
| 750106 | 84.8; 87.4 | 2.183; 2.152 | 240; 76 |
| 750107 | 84.2; 87.1 | 2.185; 2.229 | 106; 71 |
| 750108 | 80.7; 84.9 | 1.930; 1.977 | 302; 75 |

The mean change is +0.9 ± 1.0 points in fills and +0.2 ± 0.5% in surplus, where each ± is a standard error.
