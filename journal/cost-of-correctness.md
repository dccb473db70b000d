# What the fixes since 0.3.0 cost

The peak's p99 to done rose from 54 to 134 ms, and `failover`'s from 75 to 125, past its target of 120. `fillShare` rose by 0.02 in both, and
mean `surplusCents` by 0.05. The medians of the time to a venue, the routers' CPU and `failover`'s longest gap stayed within 0.3.0's ranges.

The 77 commits were measured together, so these runs do not say which of them costs the time. No other scenario was run.

## The runs
0.3.0 is `64a6adec`, and "now" is `09494297`. They ran alternately, each with its own lab, on one virtual machine with 32 AMD EPYC cores and OpenJDK 17.0.15:
`./crossvenue run scenarios/NAME.yaml --out D --seed N`, with the scenarios unchanged. All twelve runs passed the audit, and none refused an order.
Times are in ms. During 0.3.0's two runs of 941061 the machine's cores waited 101 s for the host, against under 4 s for any other two.

| Scenario | Seed | Code | To done: p50 / p99 / p99.9 / most | p50 to a venue | `fillShare` | `surplusCents` | Longest gap: acknowledgements; children | Routers' CPU a parent, µs |
|---|---|---|--:|--:|--:|--:|--:|--:|
| `desk-peak` | 941061 | 0.3.0 | 19.8 / 60.9 / 166 / 504 | 2.53 | 0.901 | 2.353 | 26; 18 | 5,545 |
| | | Now | 20.2 / 133.9 / 357 / 4,131 | 2.17 | 0.927 | 2.425 | 23; 15 | 5,603 |
| | 941062 | 0.3.0 | 17.0 / 54.0 / 144 / 425 | 1.75 | 0.899 | 2.375 | 19; 15 | 4,922 |
| | | Now | 18.5 / 134.3 / 341 / 3,117 | 1.70 | 0.922 | 2.426 | 21; 18 | 4,910 |
| | 941063 | 0.3.0 | 16.7 / 53.5 / 135 / 727 | 1.59 | 0.905 | 2.407 | 18; 18 | 4,589 |
| | | Now | 18.5 / 126.8 / 305 / 1,169 | 1.85 | 0.916 | 2.439 | 34; 35 | 5,008 |
| `failover` | 941061 | 0.3.0 | 20.4 / 87.0 / 250 / 451 | 2.60 | 0.903 | 2.362 | 80; 91 | 7,568 |
| | | Now | 22.4 / 149.9 / 364 / 1,280 | 2.82 | 0.932 | 2.443 | 72; 88 | 7,613 |
| | 941062 | 0.3.0 | 18.8 / 75.4 / 198 / 484 | 2.14 | 0.903 | 2.392 | 81; 94 | 6,887 |
| | | Now | 20.1 / 123.7 / 317 / 941 | 2.25 | 0.917 | 2.381 | 63; 86 | 6,948 |
| | 941063 | 0.3.0 | 17.6 / 62.5 / 155 / 1,010 | 1.81 | 0.903 | 2.437 | 67; 78 | 6,397 |
| | | Now | 19.9 / 124.7 / 288 / 1,034 | 2.23 | 0.932 | 2.503 | 72; 75 | 6,835 |

At the peak, the ten seconds that hold the burst have a p99 of 186 to 207 now, against 55 to 64. The other windows have 98 to 130, against 50 to 64.

## The figures that these replace
0.3.0 is `92207b8f` here. "0.2.0" is that release's router with a newer lab: commit `01e0dd2`, with `jvm/router.options` from `e997dd0`.
The two versions ran alternately, on the same seeds. No order was refused. `failover` has two kills and a pause.

| Median, and range | 0.2.0 | 0.3.0 | Target |
|---|--:|--:|--:|
| **`desk-peak`**, six pairs: p99 to done | 59 (57 to 62) | 55 (53 to 75) | 53, **missed** |
| p99.9 to done | 129 (110 to 130) | 144 (126 to 213) | |
| p50 to a venue | 1.9 (1.7 to 2.1) | 1.8 (1.6 to 2.1) | 1.3, **missed** |
| Mean `fillShare`; `surplusCents` | 0.901; 2.388 | 0.903; 2.396 | |
| **`failover`**, three pairs: p99 to done | 669 (452 to 861) | 68 (65 to 70) | 120 |
| Longest gap in acknowledgements or children | 435 (393 to 441) | 73 (71 to 77) | 100 |
| Mean `fillShare`; `surplusCents` | 0.907; 2.401 | 0.905; 2.381 | |

The seeds are 830721 to 830723, and for the peak also 830731 to 830733. The host was busy during the first two pairs, which were the only ones in which the peak's p99 was worse than 0.2.0's.

Most of 0.3.0's 55 ms was the slowest venue's round trip. Its README gave:

| | |
|---|--:|
| From an order being due to its final state, p50 and p99 | 17 and 55 ms |
| From an order being due to its first child reaching its venue, p50 | 1.8 ms |
| The p99 when the leader is killed or paused three times in 45 s | 65 to 70 ms |
| Longest gap in acknowledgements or children then | 77 ms |
