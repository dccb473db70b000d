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
