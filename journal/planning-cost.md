# What the leader spends on planning

## The problem

On the standing book, reviews were the largest part of the leader's thread: 228 ms a second in the simulator, against 24 on the bare
peak. Every contract with a resting order priced six books four times a second. Each book update looked up the desk's own level in a hash
map. A new order worked out its offers twice, and read the clock and the desk's terms for every book.

## What changed

| Work | Now |
|---|---|
| Rounds of reviews | They run only while a book shows a price within a limit, or an order has size at no venue. A listing that pays takers a rebate keeps its rounds, since a price past the limit may be within it. |
| A walk along a long queue at each change | It ends after eight orders in a row have passed. The walk to the end waits 0.1 ms for each order that the last one visited. |
| The desk's own level at each update | 64 bits for each side say which prices may be ours. They are set eagerly, and cleared when one proves false. |
| An update that concerns nobody | One array holds the levels, the tick and those filters, so the book is not touched. |
| Claims and own children | One object for each book, with the boldest prices in its own fields |
| Offers | The first round reuses the survey's, unless a book that matters is busy or avoided. |
| A listing's rules | Cached until the desk, the book's terms or a fee changes |
| Clocks | Read once for each decision. Once a turn would let a long turn shorten a child's entry window. |

A scratch benchmark drove one leader with 3,000 contracts on six venues that answer at once, at 1.6 children a parent. It includes the
leader's own ledger, which became cheaper at the same time, and no sockets. The machine was crowded, and repeats differ by a quarter.

| | Before | After |
|---|--:|--:|
| A parent, µs | 27 to 33 | 14 to 19 |
| The same with 100,000 resting | 60 to 78 | 14 to 23 |
| Allocated for a parent, both ledgers, KB | 27 | 12 |
| A book update with 100,000 resting, before the single array, ns | 850 to 1,100 | 400 to 540 |
| A book update on a bare desk, without and with the single array, ns | 340 to 670 | 180 to 330 |

An amendment cost 25 to 30 µs at an order's 400th and at its 900th. A fill and a submit under a position limit did not grow either,
up to 9,000 fills and 20,000 orders.

**What failed.** Touching a batch of 32 books first, so that their cache misses overlap, gained nothing in six comparisons.

## Large jobs

Slices bound a job's own steps, but a step is cheap. What it sets going is not: commands, a cancel, a report and a notice. So a job
now waits while many of its orders are unfinished. A prototype on 0.2.0 gave these figures for a bystander's p99 acknowledgement:

| | Slices alone | Bounded messages | At most 64 unfinished, each for 100 ms |
|---|--:|--:|--:|
| Kill switch, 30,000 | 333 ms | 363 ms | 9 ms, over in 5.1 s |
| Expiry, 50,000 | 39 ms, over in 3.7 s | | 15 ms, over in 11.6 s |
| A price through 20,000 | 110 ms | | 35 ms |

With 64 and 100 ms, a silent or distant venue would hold a kill switch to 640 orders a second. Moves use those numbers. Kill switches
and expiries have 128 and 25 ms, and a window of their own.

Pacing has a price: an expired order stays at its venue for longer, and may fill there. So those near the market go first.

Single runs on real processes, with one router, sharing four cores with the venues and two simulations:

| | A bystander's p99 acknowledgement | Over in |
|---|--:|--:|
| Nothing | 18 ms | |
| Kill switch, 4,000, on cold code | 60 ms | 1.7 s |
| Kill switch, 30,000 | 38 ms | 6.3 s |
| Expiry, 50,000 | 26 ms | 9.2 s |

That pace proved too slow, and a falling price still missed 50 ms. [large-jobs.md](large-jobs.md) has what followed.
