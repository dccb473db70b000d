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

