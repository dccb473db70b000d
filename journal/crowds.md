# One queue for each side of a contract

## The problem
Every order that waited for a doubt or a venue was planned again every 3 ms, and less often as more waited. That had two faults.

- **A wrong answer.** If the size that an order held left the feed, a new order could take the next best size before the next look. The earlier order then paid more, or ended short.
- **A crowd fed itself.** Plans filled the thread, so more orders waited, and each was served later. `big-night` refused 14,000 to 23,000 orders.

## The options
| Option | Why not |
|---|---|
| Plan every earlier order that waits before each new one. | The work grows with the square of the crowd. |
| Plan an order again whenever a level that it holds changes. | By our estimate, a level of the busiest contract changes 130 times a second, and each change would shift the holders of every dearer level. That is more plans than polling. It was not built. |
| Give each reason for a wait its own cheap test of whether it still holds. | It would repeat the planner's rules in a second place. |

## The design
A hold keeps nothing from an earlier order, so a turn can be lost only when a later order *takes*. The check is made there. `Routing.planInTurn` plans the order, and asks the side's queue whether an
earlier order could use any level of that plan. If so, that order is planned first, and the later one again. When a later order can take, the earlier one usually can too, and it leaves the queue. So the check costs about two plans for each order that it serves.

`SideQueue` keeps the waiting orders by the net price that they need to beat: the dearest that they hold, or their limit. When a level no longer has all that is held of it, its newest holders go back to their limits, with no plan.

`WaitingOrders` ends the waits without knowing their rules. Orders that wait for the same thing form a line, and a look plans only the first. If its wait is over, the next is planned.
A look also plans four orders whose plans are over 25 ms old, for the causes that only a whole plan can see. That is what remains of polling, and it has a fixed budget.

`CrowdTest` counts plans. While nothing can be served, 2,000 waiting orders cost no more than 100, and a crowd of either size needs at most three plans for each order.

## What went wrong
- The first version left out legs that wait for colleagues to step aside. They could lose their turn in the same way, and now join the queue too.
- A leg on a venue where the order already waited for colleagues stood in that venue's line for messages, and could hold up the line.
- Seed 191 of `BestSplitTest` failed, the only one of 3,000. The plans showed an older fault: a waiting order did not doubt the claim of a child that had overtaken another order's.
- A displaced order's claim stands until it is next planned. At first that claim counted against the level's other holders, so one loss displaced them all. One simulated run then had 38,000 plans that asked colleagues aside, where about 1,000 is usual.

## Figures
The queue alone does not shorten the simulated tail, since the simulator charges nothing for plans. On two seeds of `hot-contract` the p99 was 324 ms, against 279 for 0.4.0, with the same surplus.
Firm claims are what send a crowd down the book at once. With both, a simulation of `big-night`'s first rush on one router had a p99 of 77 and 83 ms, and about three plans for each order.

These are single runs of 1d5bece5 on real processes, on 32 cores, before doubts were bounded. The run of `big-night` had a profiler on, and its host withheld about two cores.

| | Refused | p99 to done | Audit |
|---|--:|--:|---|
| `big-night`, seed 419001 | 7,911 | Refused orders set it | Clean |
| `hot-contract`, seed 419005 | 0 | 131 ms | Clean |

**Both missed their targets,** and doubled rates were not run. We had expected plans to be what was left, but `Routing.decide` took only 10% of the hot shard's thread, which was over 85% full even before the rush.
Raft's `advance` took 27%, writing to sockets 19%, `Ledger.apply` 15% and venues' reports 11%. An entry includes what it calls.

## What a rush costs
We simulated `big-night`'s first rush on its three busiest contracts: 10,000 buys in 5 s, beside 1,500 other orders a second. Each row is one run of seed 41001, with 26,500 orders.

| | Plans | Children for each order | p99 to done, ms |
|---|--:|--:|--:|
| Before | 81,600 | 1.68 | 75 |
| All earlier orders are served before a later one is planned again | 78,400 | 1.73 | 86 |
| And no order waits for doubtful size that four or more earlier ones want in full | 75,700 | 1.64 | 82 |

The second row also has a longer wait for refills, so its time does not compare with the first's. The third saved too little for the index that it needs, and was committed and reverted.
We had expected repeated plans to be most of the cost. But an order has only three, and half of them send children.

## The first rush, traced
`4c5f2aad` had a p99 of 1,382 to 2,355 ms on `big-night`, where `674533ba` had once had 564 and 529, so we suspected a regression.
The two alternated on 32 quiet cores, with a sampling profiler on, for 20 timed seconds that hold only the first rush. Every audit was clean.

| Seed | `674533ba`: p99 to done, ms | Refused | `4c5f2aad`: p99 to done, ms | Refused |
|---|--:|--:|--:|--:|
| 770201 | 1,916 | 4 | Refused orders set it | 4,697 |
| 770202 | 2,975 | 6 | Refused orders set it | 8,290 |
| 770203 | 1,427 | 0 | 1,938 | 0 |

The older code is as far from 564 on these seeds, and the two profiles are alike. **Only the newer code refused thousands, and we have not explained that.**
Before the rush, every run had a p99 of 73 to 78 ms. In it, the hot shard's thread was 92 to 94% full, and nearly all of the tail was spent before the acknowledgement. So it is a queue for the thread, and no wait of the routing's.
These are that thread's shares in its busiest four seconds, over the six runs. An entry includes what it calls.

| Work | Share |
|---|--:|
| Deciding again for open orders | 20 to 30% |
| New orders, with their first plan and the earlier orders that it wakes | 17 to 27% |
| Committed entries, with sending their children | 15 to 16% |
| Venues' messages | 14 to 17% |
| Within those: both ledgers | 18 to 24% |
| Within those: choosing what to take | 13 to 24% |
| Within the ledgers: positions | 4 to 6% |
| The watch over all contracts | 1 to 2% |

Choosing cost most on seed 770202, where the divisions in a fee's rounding alone took 4 to 6% of the thread.

## Cheaper plans
`b0222557` makes plans cheaper and changes no decision: a simulated rush and campaign seeds 1 to 14 kept their fingerprints.
The rush was seed 770202, with 10,000 buys in 5 s beside 2,000 other orders a second, on one router with 100 contracts. These are a profiler's samples of 2 ms, from one run of each version, side by side on two cores.

| Change | Work counted | Before | After |
|---|---|--:|--:|
| Waiting orders are searched in order of arrival, and not in a tree for each price that they need | That search | 220 | 147 |
| A level with no free size needs no search of its fee's rounding, and that search adds where it divided | A child's worst fill | 217 | 132 |
| The last contract's books are remembered | Finding books | 215 | 123 |
| The desk's blocks of rows are searched through one array | Finding a row | 18 | 18 |
| All of them, with two smaller ones | All decisions | 3,990 | 3,691 |

The fourth change is for 30,000 contracts, where finding a row was 3% of the real thread, so this run could not show its gain.
**Decisions cost 7% less, which we estimate at 2% of the real thread. That cannot meet the target,** and it was not timed on real processes.
In a profile on twelve cores, no method of our own had 2% of that thread, apart from writing to sockets. So the rush probably needs the committed ledger or the venues' messages moved off the leader's thread, which was not built.
