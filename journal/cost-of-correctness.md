# What the fixes since 0.3.0 cost

At `6025e571`, the peak's p99 to done has risen from 53 to 148 ms, `failover`'s from 68 to 147, and `sick-venue`'s from 63 to 3,972. All three miss their targets.
`fillShare` rose by 0.02, 0.03 and 0.04, and mean `surplusCents` by 0.06, 0.07 and 0.15. At the peak, the p50 to a venue rose from 1.6 to 2.3 ms, and the routers' CPU by 12%.
After an `outage`, trading is normal in 8 to 11 s, against 6 to 7. That missed its target in one run, as did `failover`'s longest gap. At `d0269144`, `hot-contract`'s p99 had risen from 59 to 664.

The 319 commits were measured together, so these runs do not say which of them costs the time. No later commit was run.
The peak's p99 was 136 at `ed58308b`, with other seeds and in another sitting, so the difference does not measure the commits between them.

## The runs at `6025e571`
0.3.0 is `64a6adec`. The two ran alternately, four scenarios at a time, each with its own lab and audit, on one virtual machine with 32 AMD EPYC cores and OpenJDK 17.0.15:
`./crossvenue run scenarios/NAME.yaml --out D --seed N`, with the scenarios unchanged and no warm-up run. All 24 runs passed the audit, only `outage` refused orders, and none was repeated.
Times are in ms. During each group of runs the machine's cores waited 2 to 14 s for the host, the most in the two of 997411. The load's own p99 delay was at most 3.2, except for 7.4 in `6025e571`'s `outage` of 997411.

| Scenario | Seed | Code | To done: p50 / p99 / p99.9 / most | p50 to a venue | `fillShare` | `surplusCents` | Longest gap: acknowledgements; children | Routers' CPU a parent, µs |
|---|---|---|--:|--:|--:|--:|--:|--:|
| `desk-peak` | 997411 | 0.3.0 | 16.9 / 56.5 / 165 / 593 | 1.68 | 0.893 | 2.347 | 23; 15 | 4,771 |
| | | `6025e571` | 21.2 / 149.8 / 375 / 3,294 | 2.46 | 0.919 | 2.400 | 22; 14 | 5,543 |
| | 997412 | 0.3.0 | 16.6 / 52.7 / 133 / 405 | 1.60 | 0.896 | 2.348 | 17; 11 | 4,564 |
| | | `6025e571` | 20.5 / 148.5 / 401 / 1,493 | 2.26 | 0.922 | 2.408 | 21; 15 | 5,298 |
| | 997413 | 0.3.0 | 16.7 / 52.9 / 140 / 814 | 1.65 | 0.902 | 2.399 | 16; 15 | 4,747 |
| | | `6025e571` | 20.2 / 141.9 / 344 / 1,332 | 2.26 | 0.923 | 2.467 | 27; 15 | 5,306 |
| `failover` | 997411 | 0.3.0 | 18.6 / 71.8 / 187 / 521 | 2.18 | 0.886 | 2.357 | 69; 84 | 6,929 |
| | | `6025e571` | 23.5 / 153.8 / 373 / 3,587 | 3.17 | 0.931 | 2.481 | 69; 90 | 7,693 |
| | 997412 | 0.3.0 | 17.4 / 64.4 / 173 / 813 | 1.74 | 0.903 | 2.389 | 62; 64 | 6,196 |
| | | `6025e571` | 21.8 / 144.6 / 373 / 1,292 | 2.72 | 0.933 | 2.403 | 78; 103 | 7,276 |
| | 997413 | 0.3.0 | 18.0 / 68.4 / 196 / 482 | 2.01 | 0.903 | 2.421 | 62; 76 | 6,803 |
| | | `6025e571` | 22.1 / 147.3 / 321 / 1,336 | 2.86 | 0.931 | 2.479 | 58; 95 | 7,423 |
| `sick-venue` | 997411 | 0.3.0 | 16.5 / 63.0 / 1,740 / 5,019 | 1.81 | 0.888 | 2.277 | 19; 12 | 5,057 |
| | | `6025e571` | 32.6 / 3,972.0 / 5,072 / 7,653 | 4.38 | 0.931 | 2.423 | 51; 59 | 5,903 |
| | 997412 | 0.3.0 | 16.5 / 66.0 / 2,068 / 5,047 | 1.80 | 0.894 | 2.283 | 21; 21 | 5,021 |
| | | `6025e571` | 28.2 / 3,947.1 / 4,993 / 6,080 | 3.68 | 0.937 | 2.412 | 21; 19 | 5,671 |
| | 997413 | 0.3.0 | 16.1 / 61.7 / 1,498 / 5,034 | 1.64 | 0.894 | 2.321 | 20; 17 | 4,821 |
| | | `6025e571` | 24.6 / 3,972.6 / 5,733 / 7,460 | 2.52 | 0.927 | 2.489 | 24; 17 | 5,160 |
| `outage` | 997411 | 0.3.0 | 21.5 / 5,180.2 / 5,912 / 6,091 | 2.31 | 0.882 | 2.404 | 4,501; 4,476 | 7,052 |
| | | `6025e571` | 32.8 / 6,943.2 / 37,595 / 38,174 | 4.52 | 0.907 | 2.496 | 4,685; 4,904 | 8,186 |
| | 997412 | 0.3.0 | 20.6 / 4,869.6 / 5,586 / 5,879 | 2.07 | 0.896 | 2.357 | 4,257; 4,375 | 6,825 |
| | | `6025e571` | 30.4 / 6,631.2 / 39,378 / 40,132 | 3.79 | 0.909 | 2.446 | 4,920; 4,741 | 7,587 |
| | 997413 | 0.3.0 | 20.1 / 4,608.1 / 5,330 / 5,622 | 1.98 | 0.891 | 2.450 | 3,850; 3,954 | 6,642 |
| | | `6025e571` | 25.2 / 5,706.8 / 39,391 / 39,873 | 2.72 | 0.903 | 2.493 | 4,541; 4,395 | 7,134 |

At the peak, the ten seconds that hold the burst have a p99 of 229 to 248, against 0.3.0's 53 to 66. The other windows have 104 to 153, against 50 to 58.
In `sick-venue`, each of the first four windows has a p99 of 2,660 to 4,806, against 51 to 74.

In `outage`, an `ioc` order that was refused counts as lasting until the run's end. "Normal" is as in [the figures of 0.5.0](figures-of-0.5.0.md#every-run), with each order in the second in which it was due.
No refusal had another reason than these two. Why 997413 had so many 503s was not traced.

| Seed | Code | Normal after, s | Refused | Of those: `expireAt` in the past; a 503 about the key | Outcome unknown |
|---|---|--:|--:|--:|--:|
| 997411 | 0.3.0 | 7 | 33 | 33; 0 | 26 |
| | `6025e571` | 11 | 77 | 43; 34 | 58 |
| 997412 | 0.3.0 | 7 | 16 | 16; 0 | 26 |
| | `6025e571` | 10 | 71 | 37; 34 | 54 |
| 997413 | 0.3.0 | 6 | 16 | 16; 0 | 22 |
| | `6025e571` | 8 | 165 | 25; 140 | 40 |

## Other scenarios, at `d0269144`
This is 38 commits before `6025e571`, and some of those change routing. It ran alternately with 0.3.0, in three rounds on 32 AMD EPYC cores, each with its own lab and audit. 0.3.0's audit is the looser.
A round ran the first three scenarios one after another, with all the cores. Then three of `mass-expiry` and one of `mass-expiry-at-venues` ran side by side, each on its own eight.
All 42 runs passed the audit, so it found no `fill-after-expiry`. None refused an order, and none was repeated. Times are in ms. The cores waited 7 to 27 s a round for the host.

| Scenario | Seed | Code | To done: p50 / p99 | p99 acknowledgement | `fillShare` | `surplusCents` | Re-routes a second | Cancels lost to fills | The bursts' `fillShare` |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| `late-acks` | 993101 | 0.3.0 | 26.05 / 66.8 | 5.3 | 0.974 | 2.837 | 300 | 0 | |
| | | `d0269144` | 28.06 / 125.7 | 8.9 | 0.983 | 2.864 | 409 | 0 | |
| | 993102 | 0.3.0 | 26.94 / 65.9 | 7.2 | 0.970 | 2.840 | 303 | 0 | |
| | | `d0269144` | 27.82 / 137.1 | 7.8 | 0.981 | 2.882 | 417 | 0 | |
| | 993103 | 0.3.0 | 25.88 / 64.9 | 5.5 | 0.974 | 2.866 | 302 | 0 | |
| | | `d0269144` | 28.68 / 120.6 | 8.9 | 0.982 | 2.888 | 414 | 0 | |
| `reroute-storm` | 993101 | 0.3.0 | 28.34 / 103.0 | 10.3 | 0.902 | 2.336 | 1,931 | 995 | |
| | | `d0269144` | 33.68 / 217.0 | 13.5 | 0.923 | 2.484 | 2,095 | 885 | |
| | 993102 | 0.3.0 | 28.30 / 98.4 | 12.6 | 0.922 | 2.519 | 2,067 | 962 | |
| | | `d0269144` | 35.63 / 216.5 | 16.2 | 0.927 | 2.533 | 2,127 | 829 | |
| | 993103 | 0.3.0 | 27.78 / 100.8 | 11.8 | 0.916 | 2.520 | 2,001 | 1,057 | |
| | | `d0269144` | 41.24 / 266.4 | 25.3 | 0.931 | 2.572 | 2,043 | 801 | |
| `hot-contract` | 993101 | 0.3.0 | 17.26 / 60.15 | 8.6 | 0.855 | 2.243 | 407 | 138 | 0.293 |
| | | `d0269144` | 22.52 / 1,430.4 | 37.5 | 0.904 | 2.356 | 586 | 139 | 0.616 |
| | 993102 | 0.3.0 | 17.29 / 57.56 | 10.7 | 0.862 | 2.285 | 412 | 129 | 0.387 |
| | | `d0269144` | 23.20 / 664.2 | 13.8 | 0.896 | 2.343 | 658 | 126 | 0.491 |
| | 993103 | 0.3.0 | 17.55 / 58.77 | 7.8 | 0.862 | 2.251 | 397 | 157 | 0.389 |
| | | `d0269144` | 21.68 / 531.3 | 13.2 | 0.898 | 2.316 | 563 | 123 | 0.518 |

| Scenario | Seed | 0.3.0: p99 acknowledgement; p99 to done | `d0269144`: the same |
|---|---|--:|--:|
| `mass-expiry` | 993210 | 34.4; 98 | 35.6; 192 |
| | 993211 | 24.8; 77 | 26.2; 180 |
| | 993212 | 19.3; 73 | 24.6; 139 |
| | 993220 | 34.6; 97 | 28.9; 154 |
| | 993221 | 32.5; 86 | 32.2; 165 |
| | 993222 | 25.4; 73 | 20.7; 129 |
| | 993230 | 26.8; 89 | 36.7; 165 |
| | 993231 | 27.0; 85 | 24.7; 157 |
| | 993232 | 26.6; 86 | 19.9; 132 |
| `mass-expiry-at-venues` | 993213 | 66.5; 474 | 47.6; 680 |
| | 993223 | 35.4; 323 | 65.8; 1,084 |
| | 993233 | 57.1; 600 | 88.0; 1,137 |

## The earlier runs, at `ed58308b`
After 258 commits, the peak's p99 to done had risen from 54 to 136 ms, `failover`'s from 67 to 146, and `sick-venue`'s from 62 to 3,994. All three missed their targets.
`fillShare` rose by 0.03, 0.03 and 0.04, and mean `surplusCents` by 0.06, 0.06 and 0.17. At the peak, the p50 to a venue rose from 1.7 to 2.2 ms, and the routers' CPU by 11%.
After an `outage`, trading was normal in 8 to 10 s, against 7.

0.3.0 is `64a6adec`. The two ran alternately, four scenarios at a time, each with its own lab and audit, on one virtual machine with 32 AMD EPYC cores and OpenJDK 17.0.15:
`./crossvenue run scenarios/NAME.yaml --out D --seed N`, with the scenarios unchanged and no warm-up run. All 24 runs passed the audit, only `outage` refused orders, and none was repeated.
Times are in ms. During each group of runs the machine's cores waited 3 to 16 s for the host, the most in 0.3.0's of 986241.

| Scenario | Seed | Code | To done: p50 / p99 / p99.9 / most | p50 to a venue | `fillShare` | `surplusCents` | Longest gap: acknowledgements; children | Routers' CPU a parent, µs |
|---|---|---|--:|--:|--:|--:|--:|--:|
| `desk-peak` | 986241 | 0.3.0 | 17.1 / 54.4 / 158 / 543 | 1.66 | 0.893 | 2.329 | 17; 17 | 4,738 |
| | | `ed58308b` | 21.2 / 142.0 / 428 / 1,806 | 2.36 | 0.918 | 2.411 | 24; 17 | 5,351 |
| | 986242 | 0.3.0 | 17.2 / 53.4 / 164 / 649 | 1.79 | 0.909 | 2.418 | 21; 20 | 4,934 |
| | | `ed58308b` | 20.5 / 133.2 / 385 / 2,101 | 2.20 | 0.931 | 2.486 | 22; 15 | 5,240 |
| | 986243 | 0.3.0 | 16.7 / 53.8 / 134 / 593 | 1.65 | 0.896 | 2.366 | 18; 16 | 4,734 |
| | | `ed58308b` | 20.5 / 136.2 / 390 / 1,592 | 2.18 | 0.926 | 2.406 | 25; 17 | 5,253 |
| `failover` | 986241 | 0.3.0 | 19.0 / 67.2 / 203 / 437 | 2.22 | 0.908 | 2.362 | 69; 73 | 6,932 |
| | | `ed58308b` | 24.2 / 146.4 / 347 / 986 | 3.33 | 0.942 | 2.452 | 70; 88 | 7,600 |
| | 986242 | 0.3.0 | 18.2 / 70.9 / 218 / 548 | 2.04 | 0.899 | 2.396 | 61; 93 | 6,860 |
| | | `ed58308b` | 24.5 / 160.3 / 384 / 2,957 | 3.46 | 0.941 | 2.452 | 72; 97 | 7,558 |
| | 986243 | 0.3.0 | 17.8 / 63.3 / 172 / 588 | 1.93 | 0.910 | 2.393 | 57; 66 | 6,559 |
| | | `ed58308b` | 21.1 / 141.1 / 334 / 2,773 | 2.38 | 0.930 | 2.430 | 69; 79 | 6,884 |
| `sick-venue` | 986241 | 0.3.0 | 16.9 / 61.7 / 1,975 / 5,162 | 1.92 | 0.893 | 2.275 | 21; 19 | 5,234 |
| | | `ed58308b` | 30.3 / 3,993.5 / 6,408 / 7,727 | 3.55 | 0.938 | 2.447 | 27; 19 | 5,447 |
| | 986242 | 0.3.0 | 16.0 / 62.2 / 3,735 / 5,031 | 1.59 | 0.896 | 2.331 | 21; 20 | 4,718 |
| | | `ed58308b` | 27.8 / 4,286.7 / 5,721 / 7,010 | 3.03 | 0.945 | 2.473 | 21; 16 | 5,505 |
| | 986243 | 0.3.0 | 16.1 / 60.6 / 2,904 / 5,061 | 1.64 | 0.894 | 2.289 | 24; 11 | 4,731 |
| | | `ed58308b` | 26.8 / 3,935.7 / 5,058 / 7,123 | 3.18 | 0.934 | 2.474 | 22; 17 | 5,409 |
| `outage` | 986241 | 0.3.0 | 21.7 / 4,837.3 / 5,585 / 5,957 | 2.30 | 0.897 | 2.356 | 4,222; 4,304 | 7,085 |
| | | `ed58308b` | 30.2 / 6,767.2 / 40,687 / 41,526 | 3.74 | 0.910 | 2.442 | 4,417; 4,470 | 7,662 |
| | 986242 | 0.3.0 | 20.8 / 5,048.6 / 5,581 / 5,830 | 2.08 | 0.900 | 2.420 | 4,225; 4,180 | 6,810 |
| | | `ed58308b` | 30.1 / 6,586.1 / 8,991 / 40,433 | 3.79 | 0.922 | 2.510 | 4,759; 4,735 | 7,572 |
| | 986243 | 0.3.0 | 20.4 / 5,317.4 / 6,198 / 6,510 | 1.88 | 0.898 | 2.393 | 4,483; 4,488 | 6,477 |
| | | `ed58308b` | 27.3 / 6,051.8 / 7,160 / 39,857 | 3.11 | 0.908 | 2.438 | 4,457; 4,611 | 7,295 |

At the peak, the ten seconds that hold the burst have a p99 of 194 to 234, against 0.3.0's 56. The other windows have 112 to 142, against 51 to 59.
In `sick-venue`, each of the first four windows has a p99 of 1,815 to 5,307, against 47 to 78. That was not traced here, but the simulator gave 3,707 when [price came first](price-first.md).

In `outage`, an `ioc` order that was refused counts as lasting until the run's end. "Normal" is as in [the figures of 0.5.0](figures-of-0.5.0.md#every-run). Only each run's two commonest reasons for refusal were kept.

| Seed | Code | Normal after, s | Refused | Of those: `expireAt` in the past; a 503 about the key | Outcome unknown |
|---|---|--:|--:|--:|--:|
| 986241 | 0.3.0 | 7 | 36 | 36; 0 | 38 |
| | `ed58308b` | 10 | 73 | 41; 32 | 49 |
| 986242 | 0.3.0 | 7 | 22 | 22; 0 | 25 |
| | `ed58308b` | 10 | 68 | 43; 24 | 45 |
| 986243 | 0.3.0 | 7 | 34 | 34; 0 | 33 |
| | `ed58308b` | 8 | 34 | 25; 8 | 53 |

`mass-expiry` then ran once, on `ed58308b` alone, with seed 986251 and `taskset -c 0-7`. It passed the audit and refused nothing. The venues' records have 30,560 fills of orders with an `expireAt`.
None came after it, and the closest was 2 ms before. The p99 acknowledgement was 58, which missed its target of 50, and the p99 to done 318.

The medians and ranges were:

| Median, and range | 0.3.0 | `ed58308b` | Target |
|---|--:|--:|--:|
| **`desk-peak`**: p99 to done | 53.8 (53.4 to 54.4) | 136 (133 to 142) | 53, **missed** |
| p50 to done | 17.1 (16.7 to 17.2) | 20.5 (20.5 to 21.2) | |
| p99.9 to done | 158 (134 to 164) | 390 (385 to 428) | |
| The slowest order | 593 (543 to 649) | 1,806 (1,592 to 2,101) | |
| p50 to a venue | 1.66 (1.65 to 1.79) | 2.20 (2.18 to 2.36) | 1.3, **missed** |
| Mean `fillShare`; `surplusCents` | 0.899; 2.371 | 0.925; 2.434 | |
| Routers' CPU a parent, ms | 4.7 (4.7 to 4.9) | 5.3 (5.2 to 5.4) | |
| **`failover`**: p99 to done | 67 (63 to 71) | 146 (141 to 160) | 120, **missed** |
| p99.9 to done | 203 (172 to 218) | 347 (334 to 384) | |
| Longest gap in acknowledgements or children | 73 (66 to 93) | 88 (79 to 97) | 100 |
| Mean `fillShare`; `surplusCents` | 0.906; 2.384 | 0.937; 2.445 | |
| **`sick-venue`**: p99 to done | 62 (61 to 62) | 3,994 (3,936 to 4,287) | 100, **missed** |
| p50 to done | 16.1 (16.0 to 16.9) | 27.8 (26.8 to 30.3) | |
| Mean `fillShare`; `surplusCents` | 0.894; 2.298 | 0.939; 2.464 | |
| **`outage`**: longest gap in acknowledgements, s | 4.2 (4.2 to 4.5) | 4.5 (4.4 to 4.8) | 6 |
| Normal after, s | 7 (7 to 7) | 10 (8 to 10) | 10 |
| Orders refused | 34 (22 to 36) | 68 (34 to 73) | |
| Submits whose outcome the trader never learned | 33 (25 to 38) | 49 (45 to 53) | |

## The earlier runs, at `dd6d5037`
After 166 commits, the peak's p99 was 130 ms against 53, and `failover`'s 139 against 64.

0.3.0 is `64a6adec`. The two ran alternately, each with its own lab and audit, on one virtual machine with 32 AMD EPYC cores and OpenJDK 17.0.15:
`./crossvenue run scenarios/NAME.yaml --out D --seed N`, with the scenarios unchanged. All twelve runs passed the audit, none refused an order, and none was repeated.
Times are in ms. During 0.3.0's two runs of 973141 the machine's cores waited 13 s for the host, against under 3 s for any other two.

| Scenario | Seed | Code | To done: p50 / p99 / p99.9 / most | p50 to a venue | `fillShare` | `surplusCents` | Longest gap: acknowledgements; children | Routers' CPU a parent, µs |
|---|---|---|--:|--:|--:|--:|--:|--:|
| `desk-peak` | 973141 | 0.3.0 | 16.9 / 53.3 / 109 / 428 | 1.69 | 0.904 | 2.430 | 23; 13 | 4,778 |
| | | `dd6d5037` | 19.7 / 130.4 / 316 / 1,428 | 2.06 | 0.921 | 2.452 | 22; 12 | 5,192 |
| | 973142 | 0.3.0 | 16.8 / 53.1 / 134 / 401 | 1.67 | 0.904 | 2.402 | 22; 15 | 4,720 |
| | | `dd6d5037` | 19.3 / 127.5 / 338 / 2,129 | 2.01 | 0.925 | 2.420 | 18; 15 | 5,172 |
| | 973143 | 0.3.0 | 17.0 / 53.3 / 154 / 487 | 1.65 | 0.902 | 2.386 | 19; 18 | 4,701 |
| | | `dd6d5037` | 20.0 / 139.8 / 407 / 722 | 2.21 | 0.923 | 2.447 | 20; 16 | 5,387 |
| `failover` | 973141 | 0.3.0 | 17.9 / 63.9 / 176 / 374 | 1.91 | 0.910 | 2.447 | 64; 72 | 6,546 |
| | | `dd6d5037` | 21.5 / 130.1 / 345 / 1,021 | 2.57 | 0.920 | 2.466 | 56; 80 | 7,114 |
| | 973142 | 0.3.0 | 17.9 / 72.7 / 206 / 442 | 1.97 | 0.912 | 2.431 | 85; 93 | 6,534 |
| | | `dd6d5037` | 22.0 / 140.0 / 352 / 2,036 | 2.89 | 0.922 | 2.446 | 66; 75 | 7,301 |
| | 973143 | 0.3.0 | 18.4 / 62.6 / 184 / 577 | 1.93 | 0.906 | 2.384 | 67; 77 | 6,615 |
| | | `dd6d5037` | 22.8 / 138.8 / 345 / 1,686 | 2.90 | 0.932 | 2.479 | 76; 95 | 7,465 |

At the peak, the ten seconds that hold the burst have a p99 of 192 to 293, against 0.3.0's 56 to 61. The other windows have 107 to 125, against 49 to 56.

## The earlier runs, at `09494297`
After the first 77 commits, the peak's p99 was 134 ms against 54, and `failover`'s 125 against 75. The medians of the time to a venue and of the routers' CPU were then
within 0.3.0's ranges, which a busy host had widened. The two sets differ in seeds and host, so they do not measure the commits between them.

The method was the same. All twelve runs passed the audit, and none refused an order.
Times are in ms. During 0.3.0's two runs of 941061 the machine's cores waited 101 s for the host, against under 4 s for any other two.

| Scenario | Seed | Code | To done: p50 / p99 / p99.9 / most | p50 to a venue | `fillShare` | `surplusCents` | Longest gap: acknowledgements; children | Routers' CPU a parent, µs |
|---|---|---|--:|--:|--:|--:|--:|--:|
| `desk-peak` | 941061 | 0.3.0 | 19.8 / 60.9 / 166 / 504 | 2.53 | 0.901 | 2.353 | 26; 18 | 5,545 |
| | | `09494297` | 20.2 / 133.9 / 357 / 4,131 | 2.17 | 0.927 | 2.425 | 23; 15 | 5,603 |
| | 941062 | 0.3.0 | 17.0 / 54.0 / 144 / 425 | 1.75 | 0.899 | 2.375 | 19; 15 | 4,922 |
| | | `09494297` | 18.5 / 134.3 / 341 / 3,117 | 1.70 | 0.922 | 2.426 | 21; 18 | 4,910 |
| | 941063 | 0.3.0 | 16.7 / 53.5 / 135 / 727 | 1.59 | 0.905 | 2.407 | 18; 18 | 4,589 |
| | | `09494297` | 18.5 / 126.8 / 305 / 1,169 | 1.85 | 0.916 | 2.439 | 34; 35 | 5,008 |
| `failover` | 941061 | 0.3.0 | 20.4 / 87.0 / 250 / 451 | 2.60 | 0.903 | 2.362 | 80; 91 | 7,568 |
| | | `09494297` | 22.4 / 149.9 / 364 / 1,280 | 2.82 | 0.932 | 2.443 | 72; 88 | 7,613 |
| | 941062 | 0.3.0 | 18.8 / 75.4 / 198 / 484 | 2.14 | 0.903 | 2.392 | 81; 94 | 6,887 |
| | | `09494297` | 20.1 / 123.7 / 317 / 941 | 2.25 | 0.917 | 2.381 | 63; 86 | 6,948 |
| | 941063 | 0.3.0 | 17.6 / 62.5 / 155 / 1,010 | 1.81 | 0.903 | 2.437 | 67; 78 | 6,397 |
| | | `09494297` | 19.9 / 124.7 / 288 / 1,034 | 2.23 | 0.932 | 2.503 | 72; 75 | 6,835 |

At the peak, the ten seconds that hold the burst have a p99 of 186 to 207, against 0.3.0's 55 to 64. The other windows have 98 to 130, against 50 to 64.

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
