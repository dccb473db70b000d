# The price against 0.4.0

The question was whether the quicker routing keeps 0.4.0's price: surplus within 1%, `fillShare` within a point, and `orderFillShare` within 0.3. It does on the simulated scenarios below, except for `big-night`'s surplus and one market of very large orders. [A later entry](where-surplus-went.md) traces both.

## Simulated pairs
These are means over paired seeds, ± a standard error, with 20 traders and 20,000 updates a second. All but `failover` have one router.
`desk-peak` and `standing-book` have 35 timed seconds. `big-night` has 20, which keeps its first rush and leaves out the kill, and it has no readers.
The first four rows include `3dcf6bc9`, which ends a wait for refills once nothing comes. The last two are from just before it. Every audit of the newer code was clean.

| Scenario | Seeds | p99, ms | Surplus, % | `fillShare` | `orderFillShare` | Children |
|---|--:|--:|--:|--:|--:|--:|
| `desk-peak` | 12 | 70 | +0.6 ± 0.4 | +1.3 ± 0.3 | +0.3 ± 0.1 | 2.05 |
| `hot-contract` | 12 | 77 | -0.5 ± 0.4 | +0.7 ± 0.3 | +0.8 ± 0.2 | 2.04 |
| `failover` | 4 | 71 | +0.3 ± 0.2 | +1.4 ± 0.4 | -0.1 ± 0.1 | 2.06 |
| `standing-book` | 3 | 87 | -0.3 ± 1.1 | +1.5 ± 0.5 | -0.2 ± 0.4 | 2.09 |
| `price-run` | 6 | 500 | +0.2 ± 1.1 | +0.5 ± 0.4 | +2.5 ± 0.3 | 2.24 |
| `big-night` | 4 | 91 | **-9.0 ± 5.8** | +4.8 ± 2.0 | +6.7 ± 2.2 | 1.42 |

The p99.9 of `desk-peak` was 316 to 552 ms, and over 500 on two seeds. Before `3dcf6bc9`, four seeds of `standing-book` also kept the price.
`big-night` loses [what 0.4.0 won by being stuck](firm-claims.md#surplus-that-040-won-by-being-stuck).

Of the [five other markets](waiting-for-refills.md#a-wait-with-no-cap-in-the-desks-own-units), four kept the price on their two seeds. The one with ten times the sizes still loses 0.65 points of `orderFillShare`, so raising the bound on the mean worth did not help it.

## Real processes
These are single runs on 14 cores of a machine whose other cores were busy, so their times are worse than a quiet machine's, and their prices vary by about a point. All audits were clean.

| Run | Code | p99, ms | p99.9 | `fillShare` | `orderFillShare` | `surplusCents` | Children |
|---|---|--:|--:|--:|--:|--:|--:|
| `desk-peak`, seed 830011 | 0.4.0 | 151 | 394 | 0.923 | 0.969 | 2.454 | 2.47 |
| | With `3dcf6bc9` | 96 | 362 | 0.927 | 0.969 | 2.452 | 2.10 |
| 30 s of it, seed 830001 | 0.4.0 | 168 | 379 | 0.929 | 0.957 | 2.451 | 2.51 |
| | `34b47bb2` | 86 | 411 | 0.924 | 0.966 | 2.435 | 2.24 |
| | With `8698a3a0` | 89 | 378 | 0.919 | 0.958 | 2.427 | 2.13 |
| 30 s of it, seed 820701 | 0.4.0 | 170 | 446 | 0.900 | 0.954 | 2.337 | 2.55 |
| | `34b47bb2` | 100 | 454 | 0.904 | 0.966 | 2.342 | 2.28 |
| | With `8698a3a0` | 99 | 570 | 0.903 | 0.958 | 2.320 | 2.19 |
| `failover`, seed 830012 | With `3dcf6bc9` | 211 | 589 | 0.928 | 0.969 | 2.376 | 2.09 |

So the targets of 80 and 95 ms are missed here, and the two short seeds do not show the simulated gains in fills or time over `34b47bb2`. The slow `failover` run was not traced.

One cause is probably new. Older resting orders now get refills first, and an immediate order with nothing else to take waits while their moves hold size. In a burst one move follows another, so it can wait 90 ms and get nothing.
In the slowest orders, the time before the first child on the critical path rose from 6 ms to 15 and 21. Bounding that wait to the holds that stood when it began, as doubts are bounded, has not been tried.
