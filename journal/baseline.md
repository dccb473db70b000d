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

That comparison is in [docs/performance.md](../docs/performance.md). Alone on an idle machine, on seeds 7101 to 7103, the
baseline's p99 `timeToDone` was 77.9, 72.5 and 74.4 ms, with a mean `fillShare` of 0.887, `orderFillShare` of 0.9636 and
`surplusCents` of 2.384, nothing refused, no election, and both audits clean.
