# A shorter peak

## The problem
`desk-peak`'s p99 to done was 94 ms in 0.6.0 and 79 in 0.5.0, and each order cost the venues 4.0 messages. The targets were 78 ms and 2.7 messages, at the same price.
In six simulated seeds of 0.6.0, the slowest 1% of orders spent their time like this:

| | Share, % |
|---|--:|
| Awaiting, gathering and taking refills | 33 |
| First trips | 11 |
| Crumbs | 9 |
| Second looks at other size | 9 |
| Trips after a short fill or a reject | 8 |
| Awaiting a turn, or size that others hold | 8 |
| Stepping aside; doubts | 6; 6 |
| Late or lost replies; other | 4; 6 |

[One crumb](one-crumb.md) took 6 ms and 1.26 messages off. This file has the rest.

## Method
Trials were simulated with one router, 20,000 updates a second and 25 timed seconds. Each sync was 1 ms slower than the simulator's own, which brings an acknowledgement to 1.6 ms, near a real one's.
Changes are paired, ± a standard error. Every audit was clean. The failed trials were a few lines each, and were not committed.

That one millisecond raised the p99 from 68.4 to 75.3 ms. An order near the p99 has three or four rounds and an end, and each waits for a commit.

## Fewer queries
Of 0.81 queries an order, 0.21 were about takers that had already been heard from, and 3% of those helped. A taker's first report now puts its next query off by three fifths of a round trip.
`QueryPace` would have spent the saving on earlier first queries, so its budget fell from 0.245 a child to 0.16.

| Twelve seeds | p99, ms | p99.9 | `fillShare`, % | Surplus, cents | Messages an order |
|---|--:|--:|--:|--:|--:|
| One crumb | 75.3 | 541 | 93.0 | 2.422 | 2.79 |
| **Change by fewer queries alone** | -2.2 ± 0.8 | -50 ± 31 | -0.15 ± 0.31 | -0.002 ± 0.006 | -0.18 |

The fall of the p99 is probably chance. A prototype had measured +0.8 ± 1.2, and with the simulator's own syncs the p99 is 2 ms higher than with one crumb alone. Fewer queries save messages, and not time.

These are all the changes together, with the simulator's own syncs:

| Twelve seeds | p99, ms | p99.9 | `fillShare`, % | Surplus, cents | Children an order | Messages an order |
|---|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 74.5 | 520 | 93.05 | 2.413 | 3.05 | 4.06 |
| Change | -4.0 ± 0.8 | +8 ± 42 | -0.11 ± 0.22 | 0.000 ± 0.008 | -1.04 | -1.44 |

On four seeds of `sick-venue` against 0.6.0, with one crumb too, the p99 of 3,588 ms changed by -157 ± 150, `fillShare` by -0.03 ± 0.13 points, and the surplus by +0.2 ± 0.4%.

## Fewer rounds: what failed
We read the children of some 75 orders that took 64 to 110 ms. They are of three kinds.

- **Small orders that miss two or three times** on the slowest venue, whose feed is 40 ms behind a price that has moved. Each miss costs 25 ms, and the price rule sends them there.
- **Large orders that take refills.** These have the 11 to 14 rounds. Their time is set by the wait, so fewer rounds would not end them sooner. They are over half of the orders above 80 ms.
- **About one in eight lost a child** on a `deadline` venue, and waited for its deadline.

| Against fewer queries (seeds) | p99, ms | `fillShare` | Messages |
|---|--:|--:|--:|
| Tighter deadlines with a query timed for each, and a child's price reaching as far as is free (12) | +0.3 ± 0.9 | +0.1 ± 0.4 | +0.02 |
| No refill is taken if its answer would come after the order's wait (8) | +0.4 ± 0.8 | +0.3 ± 0.4 | 0 |
| Late orders' children are asked about as early as can help, with a budget of 0.19 (12) | +0.5 ± 1.0 | +0.1 ± 0.3 | +0.08 |

An earlier prototype on 0.6.0, without the slower syncs, had tried these:

| Trial | Outcome |
|---|---|
| An order does not await size that others began to hold after it arrived | -1.3 ± 1.0 ms, for a record of every holder. Not built. |
| It awaits no held size at all | Failed `price-passed-over` in 1 of 27 runs |
| A taker follows a colleague's cancel without awaiting its answer | -1.4 ± 0.9 ms, but venues stopped 22 self-trades a run, not 1 |
| Quotes are skipped once fresher feeds show a move | Right two times in three, and failed the audit in all six runs |
| An order is reported final once its size is certain | 0.4 ms at most, by the traces |
| No order awaits refills | A p99 of 61 ms, and 5.4 ± 0.7 points of fills lost |

## What could go
One crumb removed the pace of crumbs with its two timers, the wait for spare messages, the rules for crumbs under a cap, and the weighing of a level in all its bites.
That prototype switched five more mechanisms off together, and `desk-peak`'s p99 changed by +1.1 ± 0.8 ms and its fills by +0.3 ± 0.3 points. But each serves a case that `desk-peak` hardly has, so all five stay.

| Mechanism | Why it stays |
|---|---|
| Taking refills while a far venue answers | Without it `price-run` filled 0.5 ± 0.8 points less on six seeds, and [0.8 less on six others](waiting-for-refills.md#refills-that-cost-no-time). |
| `QueryPace`'s learning | With a fixed goal of 45 ms, every taker on a venue that far away would be asked about at once. This is from the rule, and was not run. |
| `MoveHolds` | The manual promises new size to older orders first. [Without a hold](what-a-move-holds.md), a newer order takes it while the older one's child comes back. |
| `ReservedPrices` | A child that steps aside must [get its price back](keeping-place.md). |
| `splitWithRounding` | The manual promises the best price net of fees, and a fee's rounding can be a cent on one contract. |

## The gap between simulated and real time
One seed of `desk-peak` ran for 15 timed seconds without its burst, with one crumb and the old queries. The machine had 32 AMD EPYC cores and ran nothing else. Each row is one run, with a clean audit.
"Withheld" is how long its cores waited for the host's. Times are in ms.

| | To a venue, p50 / p99 | To done, p50 / p99 | Leader: computing / kernel, % | Routers' cores | Withheld, s |
|---|--:|--:|--:|--:|--:|
| Simulated, with three routers and the whole feed | 0.6 / 2.6 | 16.2 / 78 | | | |
| As it is | 2.7 / 14 | 22.5 / 87 | 57 / 23 | 5.2 | **83** |
| Feeds on a thread of their own | 3.2 / 20 | 24.9 / 103 | 56 / 22 | 5.6 | **158** |
| An order's end does not wait to share an entry | 2.4 / 14 | 21.2 / 98 | 62 / 17 | 5.9 | **92** |
| The JIT's default tiering, with six compilers | 1.6 / 9.9 | 18.8 / 84 | 50 / 25 | 4.2 | 3 |
| All three | 1.8 / 11 | 18.7 / 88 | 53 / 23 | 5.2 | 2 |

- **The first three real runs show nothing,** since the host withheld too much. So the JIT's flags were not compared.
- **The feeds' thread and prompt ends together gained nothing,** and cost a core. Prompt ends make more entries, and each probably holds up the next. Neither was kept.
- **The median is near its limit.** A child reaches its venue in 1.6 ms, where [a bare synced commit](router-time.md) takes 0.7 and the quietest run on record took 1.1.
- **The p99 to a venue is four times the simulated one.** The busier routers paused for 7 to 14 ms about once a second, to collect garbage. That is the likely cause, but it was not isolated.
- **The leader's thread has no hot spot.** In a profile on a crowded machine, orders took about 18% of it, venues' reports 18%, Raft with applying 19%, later decisions 9%, and feeds 10%.

## The standing book
One seed, 9001, was simulated for 25 timed seconds with no readers and no burst. 0.6.0 had a p99 of 111 ms, and the new code 88, which is 1.25 times the simulated peak's. It was not run on real processes.

**Both runs failed the audit,** so neither time counts. 0.6.0 had 4,340 `late-final`, and the new code 4,095. Those that were printed are cancels at the end of the run, about 10 s late.
In the new code's run, cedar held some 29,000 of the children, and got cancels at its message limit for over 10 s. The audit's allowance of 5.6 s assumes that the children are spread evenly over the venues. It was left as it is.
