# Timings after the redesign

The question was whether the redesign, at `8c2546cf`, meets its targets for routing and for rate. It misses every one that was timed here except two on `desk-peak`: the p99.9 and the time to a venue.
`desk-peak` is quicker than 0.4.0 and fills less. `standing-book` collapsed in one run of two, and `big-night` still refuses thousands of orders.

## Method

Each row is one `./crossvenue run FILE --set durationSec=N --seed S` on real processes, with no profiler, on a virtual machine with 32 AMD EPYC cores that ran nothing else.
0.4.0 (`438e1616`) alternated with `8c2546cf`, and each turn played the three scenarios one after another. They were shortened to fit half an hour, so only `standing-book` is set as in [the earlier timings](timings-after-the-bug-fixes.md).

- `desk-peak` had 30 timed seconds of its 60. Its burst was moved from second 30 to second 15, so that it was still timed, and it is twice its usual share of the orders.
- `standing-book` had 40 timed seconds.
- `big-night` had 20 timed seconds of its 50. That keeps its first rush, and leaves out the second rush and the leader's kill.

Time ran out before the third `standing-book` and `big-night` of `8c2546cf` had started, so those have two runs each.

**The host disturbed 0.4.0 far more, which probably flatters the redesign.** These are the seconds for which the machine's CPUs waited for the host's in each turn. Which scenarios they fell in is not known.

| Seed | 0.4.0: waited | CPU seconds used | `8c2546cf`: waited | CPU seconds used |
|---|--:|--:|--:|--:|
| 820701 | 100.1 | 2,748 | 2.4 | 2,600 |
| 820702 | 54.0 | 2,691 | 2.5 | 2,507 |
| 820703 | 68.4 | 2,678 | 1.2 | 526 (`desk-peak` alone) |

## Every run

Times are in ms. A refused order counts as lasting until the run's end. CPU is the routers' microseconds for each parent, and cores are the three routers' together.

| Scenario, commit | Seed | p50 to done | p99 | p99.9 | p50 to a venue | Refused | `fillShare` | `orderFillShare` | `surplusCents` | Children | Elections | CPU | Cores |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `desk-peak`, 0.4.0 | 820701 | 26.2 | 176 | 423 | 3.5 | 0 | 0.916 | 0.959 | 2.388 | 2.49 | 0 | 5,739 | 3.94 |
| | 820702 | 20.2 | 179 | 326 | 2.2 | 0 | 0.924 | 0.966 | 2.439 | 2.52 | 0 | 5,271 | 3.57 |
| | 820703 | 20.9 | 194 | 448 | 2.2 | 0 | 0.929 | 0.964 | 2.416 | 2.65 | 0 | 5,274 | 3.58 |
| `desk-peak`, `8c2546cf` | 820701 | 19.4 | 89 | 460 | 1.9 | 0 | 0.899 | 0.966 | 2.332 | 2.34 | 0 | 4,833 | 3.31 |
| | 820702 | 18.8 | 88 | 401 | 1.7 | 0 | 0.908 | 0.967 | 2.406 | 2.29 | 0 | 4,560 | 3.10 |
| | 820703 | 20.1 | 90 | 394 | 2.0 | 0 | 0.913 | 0.966 | 2.381 | 2.32 | 0 | 5,127 | 3.49 |
| `standing-book`, 0.4.0 | 820701 | 206 | 3,233 | 5,107 | 93 | 0 | 0.866 | 0.895 | 2.285 | 2.22 | 0 | 6,156 | 4.21 |
| | 820702 | 169 | 2,627 | 5,109 | 73 | 0 | 0.890 | 0.915 | 2.369 | 2.24 | 0 | 6,771 | 4.57 |
| | 820703 | 318 | 3,569 | 5,076 | 155 | 0 | 0.889 | 0.911 | 2.414 | 2.30 | 0 | 6,718 | 4.51 |
| `standing-book`, `8c2546cf` | 820701 | 117 | 26,630 | 29,694 | 21 | 4,354 | 0.772 | 0.818 | 2.105 | 2.14 | 1 | 8,244 | 4.96 |
| | 820702 | 37.8 | 227 | 500 | 7.9 | 0 | 0.879 | 0.938 | 2.270 | 2.21 | 0 | 6,534 | 4.40 |
| `big-night`, 0.4.0 | 820701 | 41.7 | 26,178 | 26,366 | 6.2 | 12,790 | 0.768 | 0.772 | 2.325 | 1.61 | 0 | 3,629 | 11.29 |
| | 820702 | 40.4 | 29,133 | 29,347 | 6.4 | 6,026 | 0.741 | 0.779 | 2.145 | 1.57 | 0 | 3,211 | 11.04 |
| | 820703 | 39.1 | 26,967 | 27,167 | 6.6 | 12,250 | 0.763 | 0.779 | 2.379 | 1.53 | 0 | 3,718 | 11.73 |
| `big-night`, `8c2546cf` | 820701 | 25.8 | 25,404 | 26,095 | 3.0 | 5,786 | 0.856 | 0.876 | 2.450 | 1.40 | 0 | 2,631 | 9.09 |
| | 820702 | 23.8 | 27,934 | 29,019 | 2.8 | 7,424 | 0.759 | 0.820 | 2.172 | 1.45 | 0 | 2,682 | 9.03 |

The audits found one violation: a `late-final` in 0.4.0's `standing-book` with seed 820703, where an order ended 19 s after it was due. All seven runs of `8c2546cf` passed.

## Against the targets

| Issue | Target | `8c2546cf` | Verdict |
|---|---|---|---|
| 41 | `desk-peak`: a p99 of 80 | Median 89, worst 90 | Missed |
| 41 | `desk-peak`: a p99.9 under 500 | Median 401, worst 460 | Met, but a time counts only if the price is kept |
| 41 | `desk-peak`: 2.1 children for each parent | Median 2.32 | Missed |
| 41 | `standing-book`: a p99 of 130 | 227 and 26,630 | Missed |
| 41 | `big-night`: a p99 of 100, with none refused | 5,786 and 7,424 refused | Missed |
| 42 | `desk-peak`: 0.65 times 0.4.0's router cores | 3.31 against 3.58, or 0.92 times | Missed |
| 42 | `desk-peak`: no slower to a venue | 1.9 against 2.2 | Met, but the host's waits could explain the gap |

**The price was not kept in these runs.** The target for price allows 1% of surplus and one point of `fillShare`, and judges them on paired simulated seeds, which these are not.
On `desk-peak`, every pair lost 1.6 to 1.8 points of `fillShare` and 1.4 to 2.3% of surplus, while `orderFillShare` rose by 0.1 to 0.7 points.
The `standing-book` run that did not collapse lost 1.1 points and 4.2%. On `big-night`, all three figures rose in both pairs.

The `standing-book` run that collapsed also had an election, though the scenario kills no router. Neither that nor the loss of price was traced.

These targets were not timed here: `failover`, `hot-contract`, `price-run`, `sick-venue` and the comparison with 0.3.0's fills, and all the targets for rate but those on `desk-peak`.
The CPU figures above are at low rates, and do not compare with the target of 270 µs at 15,000 parents a second.
