# A crowd takes only sure size

## The problem

In `big-night`'s rush, 10,000 buyers meet on one contract in five seconds, and one thread plans them all. An order was planned 2.4 times before the rush and 4.5 times
during it, so the thread filled just when it was needed most.

A prototype counted why each plan was made and what came of it. That was `hot-shard` for C0 alone, simulated on one router, over eight seeds.

| Cause of the plan | Plans an order | Sent a child | Waited on a doubt | Waited for hidden size |
|---|--:|--:|--:|--:|
| Arrival | 1.11 | 0.45 | 0.23 | 0.30 |
| Served before a later order | 0.94 | 0.51 | 0.30 | 0.07 |
| A child's report | 0.92 | 0.36 | 0.24 | 0.13 |
| Next in a line | 0.81 | 0.21 | 0.25 | 0.24 |
| Looks, alarms and the rest | 0.72 | 0.18 | 0.15 | 0.22 |
| All | 4.50 | 1.71 | 1.17 | 0.96 |

Doubts caused most of the extra plans. A crowd always has children in flight, so some of its size is always in doubt. Each doubting order holds other size meanwhile, and
later orders then wait for that.

## Options

The prototype tried each rule alone, on four seeds. Times, fills and surplus are those of the burst's orders.

| Rule | Plans | Children | p99, ms | Fills, % | Surplus, cents |
|---|--:|--:|--:|--:|--:|
| None | 4.69 | 1.82 | 112 | 72.5 | 1.252 |
| 1. Await no doubt, except of a broken feed | 3.14 | 1.59 | 105 | 74.5 | 1.254 |
| 2. Await no size that others hold | 4.44 | 1.79 | 103 | 72.0 | 1.230 |
| 3. Await a refill without being polled | 4.32 | 1.81 | 108 | 71.7 | 1.229 |
| 4. Wait or end unplanned, if as bold an order has found nothing | 3.69 | 1.72 | 101 | 72.3 | 1.272 |
| 5. Send one crumb at most | 4.18 | 1.59 | 121 | 72.6 | 1.254 |
| All five | 2.11 | 1.42 | 81 | 74.0 | 1.264 |

With all five, a doubled rush went from 7.2 plans to 1.9, and one beside sick venues from 8.8 to 4.5. On real processes, `hot-shard`'s p99 fell from 263 ms to 86, though the
leader's thread was still 92 to 94% busy. The doubled rush still overloaded it, with a p99 of 1,688 ms. The prototype's worst seed lost 4.1 points of fills, and `desk-peak`'s
small burst lost 1.1 points and 2% of its surplus.

### What failed

These were each added to a nearly final prototype, on three or four seeds.

| Idea | Result |
|---|---|
| Send a small order to one venue; let `FreeReach` cover near venues | Each saved 0.04 children at most. |
| Reach past the best price elsewhere | Misses fell from 23% to 19%, but three runs of six failed the audit's `price-passed-over`. |
| End an order that is behind eight bolder ones | The p50 fell from 24 ms to 17, and fills by 2.1 points. |
| Wait less long for refills | Fills fell by 3.6 points. |
| Serve the line before each arrival | It saved 0.07 plans. |
| Rule 2 while a venue is not ready | Beside sick venues, fills fell by 2.9 points. |

Planning a whole line in one pass has not been tried. Two thirds of the prototype's remaining plans sent a child.

## The decision

Rules 1 to 4 apply to an immediate order beside eight waiting ones (`Crowds`). Rule 5 applies in any market, so it is a separate decision. `Routing.planInTurn` still serves the oldest first.

The rules have two risks. An order may pay more while doubtful size goes to a later one. It may also end without size that came since the last look, about 2 ms before.

The prototype explained an unplanned order as if it had been planned and had found no offer. Size that had just come was then put down to the listing's terms, in `explain` and in the order's `reason`. It now counts as `claimed`,
since earlier orders are offered it first.

## Measured

These are simulated runs of `hot-shard` for C0 alone, on one router: 3 s of warm-up with no ramp, then 6 s with the jump and the burst at 1 s. Each compares `70d5a630` with the same code and the four rules.
Plans and children are for each of the run's 19,500 or so orders. The other figures are of the burst's 10,000. Every audit was clean, and no order was refused.

The random sizes of the books' levels had moved the prototype's fills by up to 21 points. For these runs only, a level's size followed from the seed, its price and the time.

| Seed | Plans | Children | p99, ms | `fillShare`, % | Surplus, cents |
|---|--:|--:|--:|--:|--:|
| 1 | 3.91 to 2.17 | 1.77 to 1.60 | 88 to 76 | 81.0 to 85.6 | 1.517 to 1.663 |
| 2 | 5.46 to 2.17 | 2.35 to 1.71 | 142 to 85 | 70.4 to 72.0 | 1.222 to 1.261 |
| 3 | 3.83 to 2.12 | 1.63 to 1.49 | 119 to 77 | 64.3 to 66.5 | 1.184 to 1.227 |
| 4 | 5.22 to 2.46 | 2.46 to 2.03 | 126 to 97 | 67.4 to 69.5 | 1.043 to 1.062 |
| 5 | 4.04 to 2.38 | 1.87 to 1.64 | 105 to 77 | 70.5 to 69.8 | 1.114 to 1.146 |
| 6 | 4.93 to 2.34 | 1.88 to 1.66 | 123 to 81 | 64.9 to 74.5 | 1.211 to 1.329 |
| 7 | 3.43 to 1.96 | 1.61 to 1.48 | 104 to 84 | 70.5 to 67.0 | 0.954 to 0.897 |
| 8 | 3.60 to 1.89 | 1.61 to 1.46 | 101 to 72 | 70.8 to 68.8 | 1.212 to 1.180 |
| **Mean** | **4.30 to 2.19** | **1.90 to 1.63** | **113 to 81** | **70.0 to 71.7** | **1.182 to 1.221** |

Fills changed by +1.7 points and surplus by +2.8%, with standard errors of 1.4 points and 1.9%. So these seeds show no loss, and prove no gain. The worst lost 3.4 points and 6%.

In `OrderCostsTest`'s rush, an order now has 2.31 plans and 1.80 children. Its `desk-peak` has 5.08 and 2.97, so the rules do little for a small crowd. The budgets were lowered, though [less than at first](counted-costs.md#the-draws-move-the-counts-more-than-was-thought).

With 5,000 sellers in the same five seconds, seeds 1 to 3 went from 4.47 plans to 2.27, and from a p99 of 125 ms to 86. Fills changed by -3.6, +1.0 and +0.7 points, and surplus by -5.2%, +5.2% and +3.5%. Those audits were clean too.
These four rules alone have not been measured beside a sick venue, or on real processes.
