# A plan works each thing out once

**The problem.** In `big-night`'s rush the hot shard's leader is full, and nearly all of the slowest orders [queue for it](where-the-time-goes.md). A full thread of 0.6.0 spent 325 µs on an order.
Counts in the simulator showed why: an order in the rush ran 1.86 million bytecodes, was planned 5.2 times, looked up 343 levels' free size and searched a fee's rounding 470 times.
The compiler was not at fault, since 81% of the samples were in optimised code. About half of a plan was spent waiting for memory.

**The choice.** Change no decision, and stop repeating work. A prototype did that in three steps. This file has the first and third, and the second [lets the leader apply a command once](adopting-results.md).

- **Planning.** `Claims` keeps every sum for a price in one `ClaimedLevel`, with heaps in place of trees. `Liquidity` keeps one `KnownBook` for each book, and a `Look` holds its answers through a plan. An offer stops at the limit, and a worst fill tries the child's own price first.
- **Small things.** Reports and sends read the clocks once, and streams have left the hot path.

## The prototype's measurements

They are of `hot-shard` on nine busy Xeon cores, one run each, good to about 15%. Times are the leader's µs for an acknowledged order.

| Change | Calm | Rush | Refused | Bytecodes in the rush |
|---|--:|--:|--:|--:|
| 0.6.0, two seeds | 421; 414 | 327; 335 | 8,699; 9,697 | 1,858,000 |
| JDK 25 | 434 | 340 | 10,469 | |
| The parallel collector | 408 | 336 | 10,419 | |
| 150 s of warm-up | 409 | 303 | 7,620 | |
| Planning alone, with an election | 370 | 248 | 6,492 | 1,233,000 |
| And applying once | 368 | 211 | 0 | 1,070,000 |
| And the small things, two seeds | 365; 376 | 204; 211 | 0 | 986,000 |
| And joined reports | 360 | 207 | 0 | |
| And a cycle of 10 ms, which doubled the p50 | 216 | 181 | 0 | |
| Joined reports, with five features stubbed out | 324 | 174 | 0 | |

So one thread is unlikely to get 2.5 times cheaper without planning less. A thread with room spends it on smaller turns, so these times show capacity only while it is full.

## This change by itself

`bfe7087f` and `321949c0` took turns at `big-night`, for 42 timed seconds on 32 EPYC cores. Every audit was clean. **The runs show no gain,** and the host withheld too much CPU for them to show a small one.

| Seed | Code | p50 / p90 / p99, ms | Refused | Withheld, s |
|---|---|---|--:|--:|
| 660101 | Before | 29 / 748 / 2,610 | 5 | 205 |
| | After | 41 / 910 / set by refusals | 7,408 | 604 |
| 660102 | Before | 35 / 1,425 / set by refusals | 9,314 | 324 |
| | After | 29 / 897 / 2,300 | 5 | 125 |
| 660103 | Before | 26 / 537 / set by refusals | 7,202 | 104 |
| | After | 30 / 524 / set by refusals | 7,001 | 258 |

The leader was still over 90% busy in both rushes of all but one run. The prototype too refused thousands with this step alone.

Decisions are unchanged. Both commits have the same fingerprint on campaign seeds 1 to 40, and on a whole simulated `hot-shard` of 103,669 orders (seed 9901).

## What was left out of the prototype

`12dcc463` has all of these, and the next commit removes them. None was timed by itself here.

| Left out | Why |
|---|---|
| Joining a taker's acknowledgement to its end | Reports fell from 3.5 to 2.6 an order with no visible gain, and fills were lower on four simulated seeds of five. |
| A Bloom filter before RocksDB | It served only archives that opened with under 100,000 keys, so it would have helped benchmarks and not desks. One for a week's keys would repeat RocksDB's own filters, to save a lookup of [about 2 µs](finished-orders.md). |
| A map, two sorts and a digest written by hand, and three inlined `try` blocks | Each repeated a library or a piece of our own, and no run had shown a gain from the small things. |

## What is now enforced

The prototype assumed that no book changes during a look, and that a look has one taker. A market is now frozen during a look, so a change to a book or an order throws. An answer that depends on the taker is kept with that taker. `LookTest` covers the books and the taker, and `ClaimsTest` compares the claims with a plain version.
