# The baseline

The tag `baseline`, `9e24f49`, is the first commit that ran the desk's peak on real processes. Later versions are
measured against it.

These are single runs on seed 1, on a virtual machine with 32 AMD EPYC cores, ext4 and OpenJDK 17.0.15. The two
scenarios ran at the same time, on 16 cores each and one disk, and the host kept the machine's cores waiting for 239 s in
all. **The times are therefore worse than this commit can do.** For a fair comparison, alternate the two commits.

| | `desk-peak.yaml` | `failover.yaml` |
|---|--:|--:|
| Our audit, and a second, independent one | both clean | both clean |
| Orders, children, fills | 51,163, 101,631, 189,007 | 40,589, 77,625, 140,721 |
| Parents and book updates a second | 683, 200,003 | 676, 200,014 |
| Refused | 0 | 0 |
| `timeToDone` p50, p99 (ms) | 26.2, 1,487 | 52.3, 7,039 |
| `timeToVenue` p50, p99 (ms) | 2.75, 823 | 13.7, 3,374 |
| `fillShare` | 0.8848 | 0.8597 |
| `orderFillShare` | 0.9560 | 0.9249 |
| `surplusCents` | 2.329 | 2.302 |
| `queriesPerChild` | 0.154 | 0.135 |
| `longestAckGapMs`, `longestRouteGapMs` | 454, 1,215 | 1,506, 2,750 |
| Elections | 1, needless | 3 |

The two audits agreed on every figure that both print. `./crossvenue demo` passed too, with 462 orders.

Alone on the machine, with its heap touched beforehand, `router-only.yaml` gave a `timeToVenue` of 1.83 ms (p50) and
5.65 ms (p99) over 15 s.

That comparison is [below](#the-first-release-against-the-baseline). Alone on an idle machine, on seeds 7101 to 7103, the
baseline's p99 `timeToDone` was 77.9, 72.5 and 74.4 ms, with a mean `fillShare` of 0.887, `orderFillShare` of 0.9636 and
`surplusCents` of 2.384, nothing refused, no election, and both audits clean.

## The first release against the baseline

The tag `baseline` and commit `0cece4b` ran alternately on an otherwise idle machine, on seeds 7101 to 7103:

```sh
./crossvenue run scenarios/desk-peak.yaml --seed 7101 --out runs/peak
./crossvenue run scenarios/router-only.yaml --seed 7101 --set durationSec=30 --probe-commit --out runs/own
```

![p99 time to done in each ten seconds](../docs/images/peak.svg)

| Median, and the worst run | `baseline` | 0.1.0 |
|---|--:|--:|
| **`timeToDone` p99, ms** | 74.4, 77.9 | **54.9**, 55.6 |
| `timeToDone` p50, ms | 16.4, 16.4 | 15.6, 15.9 |
| `timeToDone` p99.9, ms | 145, 168 | 104, 109 |
| `timeToCancel` p99, ms | 52.5, 59.9 | 56.9, 62.4 |
| `queriesPerChild` | 0.204, 0.205 | 0.287, 0.289 |
| `missShare` | 0.074, 0.076 | 0.046, 0.047 |
| The leader's cores | 1.48, 1.48 | 1.23, 1.26 |
| The leader's memory, MB | 1,370, 1,859 | 2,546, 2,565 |
| `router-only`: `timeToVenue` p50, ms | 1.62, 1.62 | 1.40, 1.46 |
| `router-only`: `timeToVenue` p99, ms | 5.31, 5.50 | 4.27, 4.57 |
| The same over HTTP | 5.25, 5.38 | 4.35, 4.69 |
| The same over FIX | 5.47, 5.80 | 4.11, 4.30 |
| A bare synced commit, p99, ms | | 1.21, 1.29 |

Fills are no worse on average. One run's differ by about 1% by chance, so some single seeds are lower.

| `baseline` → 0.1.0 | Seed 7101 | Seed 7102 | Seed 7103 | Mean |
|---|--:|--:|--:|--:|
| `fillShare` | 0.882 → 0.893 | 0.892 → 0.916 | 0.887 → 0.888 | 0.887 → 0.899 |
| `orderFillShare` | 0.9628 → 0.9626 | 0.9701 → 0.9730 | 0.9578 → 0.9555 | 0.9636 → 0.9637 |
| `surplusCents` | 2.357 → 2.379 | 2.452 → 2.507 | 2.342 → 2.334 | 2.384 → 2.407 |

### On a crowded machine

`baseline` and commit `874e3c4` also alternated on seeds 7301 to 7303 with three scenarios running at once, each on 9 to
11 cores and all on one disk. That is harsher than running alone, and `baseline` suffers more from it. Every run passed
the audit. Simulations of `hot-contract` and `late-acks` beside them mostly ran out of time, so those rows have no pair.

| Median, and the worst run | `baseline` | 0.1.0 |
|---|--:|--:|
| `failover.yaml`, two kills and a pause: longest gap in acknowledgements, ms | 540, 756 | 304, 328 |
| The same, in children | 732, 965 | 312, 329 |
| `reroute-storm`: re-routes a second | 1,659, 571 | 1,865, 1,855 |
| `reroute-storm`: p99 to cancel, ms | 1,153, 17,767 | 70, 80 |
| `reroute-storm`: orders refused | 0, 0 | 1,436, 2,506 |
| `real-limits`: p99 to done, ms | 148, 13,012 | 75, 79 |
| `real-limits`: `fillShare` | 0.879, 0.870 | 0.883, 0.878 |
