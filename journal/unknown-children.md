# Unknown children: ask early, never guess

## The problem

At the desk's peak 3.5% of children get a late or no acknowledgement, and 0.2% reach the engine late or never. Until
its venue answers, such a child may have filled. Sending it again can trade it twice, and routing its size elsewhere can
overfill the parent. Waiting is safe, but the late reports take 2 to 3 s, and more than 1% of orders have such a child,
so waiting alone sets the p99.

## What others do

| Who | What | Source |
|---|---|---|
| NautilusTrader | Asks once an order has been in flight for 5 s, five times by default. It then marks a submitted order rejected, unless it is set to retain it as unresolved. | `nautilus-live`'s configuration; nautilustrader.io, "Runtime Reconciliation" |
| Hummingbot | Keeps a list of lost orders. When a filled order's trades are late, it completes the order without them after a timeout. | `hummingbot/connector/client_order_tracker.py` |
| Kraken | Takes a deadline on each order, from 500 ms to 60 s, after which its engine will not match it. | docs.kraken.com, `batch_add` |
| Philadelphia | Answers a resend request with a gap fill, so it never replays an order. | `FIXConnectionStatusHandler.java` |

We keep the size reserved for that child alone, ask, and accept "not found" only when the venue itself shows that the
child can no longer arrive. The `retry`, `guess` and `eager` policies in `lab` are the shortcuts, and the audit catches
each of them.

## When to ask

Simulated `desk-peak` with one router, seed 1, one run each, on commit 9077696, where each option is a system property.
Two runs of one setting differ by about 2 ms.

| First query | p99, ms | Queries a child |
|---|--:|--:|
| After 5 s, with the parent locked (`wait`) | 4,755 | 0.03 |
| Fixed, 50 ms | 84.4 | 0.08 |
| Fixed, 5 ms, which is right behind the child on the slow venues | 65.6 | 0.94 |
| Learned median round trip | 63.1 | 0.82 |
| Learned 75th percentile | 65.0 | 0.56 |
| Learned 90th percentile | 63.5 | 0.34 |
| Learned 90th percentile plus the status lag (`baseline`) | 68.7 | 0.23 |
| **As late as lets the order finish by a goal of 50 ms** | 63.8 | 0.20 |
| No late, lost or vague faults at all, with `baseline`'s rule | 56.3 | 0.18 |

We expected a query right behind the child to be fastest. It is not: on a `deadline` venue it overtakes the child or
beats the status store, and "not found" comes back. A percentile also wastes most of its queries on quick venues, where
a rescued child finishes far inside the p99 anyway. Asking by the order's age spends them where they count.

A fixed goal suits only one set of venues: with six equally slow ones it would query every child. `QueryPace` therefore moves
the goal until the queries are a fixed share. Asking again after half a round trip instead of a whole one took 1.8 ms
off the p99 for 0.07 queries a child (8 seeds).

## What the slowest 1% wait for

Of 55 simulated orders that took 47 to 62 ms, most had a child on the slowest venue, whose round trip is 23 ms, or a second round. About a quarter waited
25 to 35 ms to ask a quick venue about a late reply, and then needed another round. The slowest venue takes half of all queries.

Simulated `desk-peak` with one router and no burst, 60 s, seeds 1 to 4. Single seeds differ by 3 ms.

| | Mean p99, ms | Orders over 50 ms, of 113,150 | Queries a child |
|---|--:|--:|--:|
| First query within twice the usual round trip, two repeats after half of one | 51.9 | 1,316 | 0.290 |
| Within 1.2 times, and repeats after a whole one | 54.0 | 1,393 | 0.270 |
| That, with the soonest query later, and none early for a hopeless order | 53.3 | 1,410 | 0.271 |
| Within 1.25 times, none early for a hopeless order, repeats as at first, a larger share | not recorded | 1,251 | not recorded |
| That, with the first repeat after 0.28 if the query may have been too early, and other repeats later | 49.9 | 1,135 | 0.306 |

We guessed that the quick repeat was waste. It is not: answers are late as often as acknowledgements, and on a `deadline` venue the first query can
come too early. The last row is in use. It is paid for by not asking about resting children that a list has just shown. On two seeds that had not been used for
tuning, the gain was smaller: 50.8 to 50.2 ms, and 0.292 to 0.289 queries, with 90.0% and 90.2% filled. "Hopeless" at first depended on the venue's round trip. A lower goal then meant fewer queries on slow venues, so `QueryPace` could have
stuck at its floor. It now means that the order is older than the goal. So changed, over two tuning seeds and those two, p99 is 50.1 ms against 51.2, with 0.287
queries a child against 0.291, 90.5% filled against 90.4%, and a surplus of 2.43 cents against 2.42. What remains is mostly a second round on a slow venue, which no query shortens.

At first every child earned queries. A standing book's moves then bought 0.88 for each `ioc` order's child in one simulated run, nearly all
needless. Other children now count only up to two for every three of those, which is just above the peak's own mix.

On `slow-venues.yaml`, over 80 seeds, the mean `ioc` order filled 52.5% against 53.8% with the earlier timing. The standard error of each is 0.7, so
a small loss there is possible and not shown. The median time to done was 2.0 s against 2.2.

## How long a deadline window

A lost child holds its size until its window has passed, and a window that is too short rejects healthy children.

| Window after the commit | p99, ms | p99.9, ms | `missShare` |
|---|--:|--:|--:|
| 2 round trips + 20 ms (`baseline`) | 68.7 | 132 | 0.073 |
| 1.5 + 5 ms | 66.6 | 116 | 0.073 |
| **1.25 + 3 ms** | 67.8 | 114 | 0.074 |
| 1 + 2 ms | 67.7 | 112 | 0.074 |

It moves only the p99.9. We kept some slack for real schedulers. The window also grows by twice the recent p99 of a
commit; without that, a slow disk would make every child miss its deadline before it was written.
