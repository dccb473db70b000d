# One plan, in steps

## The problem
`Routing` decided and acted in the same methods, and each kind of wait had its own claims and its own idea of the time left. Four bugs came of that:
[a wait held too much](bugs/waiting-order-holds-its-whole-leg.md), [a pause hid real offers](bugs/untradeable-offer-hides-a-real-one.md), and the two below.

## The design
`OrderPlanner` takes a `Taker`, which is an order or a quote at one moment, and returns steps: take, rest, recall, wait or end. It changes nothing.
A wait has a reason, a size, what it wants, what it holds and an end. `Routing` carries the steps out, and `Waits` carries out every wait. `OrderTime` is the one time budget.

A leg that waits for colleagues is still left out of later plans until they have gone. Planning it anew at each look would be more uniform, but each such plan tries up to a hundred splits.
[One queue for each side](crowds.md) says when a waiting order is planned again.

## Time that ran out
With `orders.workForMs=400`, orders in `price-run` ended short while near venues had size.

| Seed | What the records show | What was done |
|---|---|---|
| 5503 | The order missed eight times on two far venues whose prices were falling. Its last child there was answered 3 ms before its time was up. | `LastRound`: once a far offer has missed or moved, it needs time for one and a half of its trips and for a near one. |
| 5501 | The order's only child went to a venue that had just stalled, and came back with 0.4 ms left. | Nothing, since its size could not be sent twice. The audit now reads that from the records. |

A wait for a doubt also ended at a fixed time, which could leave its fallback's venue out of reach. It now ends by the rule that the other waits had.
We considered never sending a last round to a far venue. That pays more for a price that has stood all along, only to be safe, so it was not built.

## Colleagues who stepped aside again and again
In seeds 4366 and 4585 of `BestSplitTest`, colleagues stepped aside, and the taker then waited to see whether their size had left the feed. Meanwhile they rested again, up to nine times.
A small remainder was then not worth another move, and went to a dearer venue. The way now stays clear for as long as one of the order's waits wants size on that venue.

## The wait for refills
A large remainder used to wait only while a feed had yet to show the desk's trades. [Exact claims](bugs/claim-outlives-its-taker.md) made that shorter, and it lost fills.
It now also waits if the order has filled anything, for the same millisecond for each 50 contracts.

These are means over simulated seeds of `desk-peak`, with one router, 20 traders, 20,000 updates a second, 5 s of warm-up and 35 timed seconds.

| | Seeds | p99 to done, ms | `fillShare` | `orderFillShare` | `surplusCents` |
|---|---|--:|--:|--:|--:|
| 0.4.0 | 7001 to 7004 | 114 | 0.913 | 0.963 | 2.430 |
| The fixes alone | The same | 87 | 0.905 | 0.960 | 2.392 |
| With the longer wait | The same | 95 | 0.913 | 0.963 | 2.426 |
| 0.4.0 | 7001 to 7008 | 117 | 0.915 | 0.963 | 2.420 |
| With the longer wait | The same | 100 | 0.916 | 0.962 | 2.426 |

So the wait buys back the price with about 8 ms of the p99. It is a rule of thumb, and does not yet follow what a wait can win.

## The audit's false alarms
Three patterns failed `price-passed-over` although the router had no better choice. Each is now read from the venues' records, and `PriceCheckTest` has the near misses that must still fail.

| Seed | Pattern |
|---|---|
| Campaign 11006460, and `price-run` 5501 | The size was out with a child until no other venue could be reached. |
| Campaign 11007886, and `price-run` 5501 after the fixes | A share waited for an earlier order's child that was held up or rejected, and then did better elsewhere. |
| `price-run` 7004 | A later order's child was already on its way to the offer, and took it. |

Excusing every child that was out too late would have hidden the bug of seed 5503. So an order that ends short is excused only for its first child on a venue, or one that took longer than the venue's stated round trip.

## An earlier order that lost its turn
In seed 8301 of `sick-venue`, an order held 941 on alder while it waited for a doubt. A later order's child then fell short there, which showed that the held size had gone.
The later order was planned at once, and claimed all the dearer size. The earlier one looked 0.3 ms afterwards, found nothing, and ended unfilled.

Now a child that falls short has the earlier orders that hold size on its book planned first (`WaitingHolders`). That costs each of them at most one plan for each such child.
We did not build the wider rule, that every earlier order which waits is planned before any later one takes. In a burst its work would grow with the square of the orders.
[One queue for each side](crowds.md) has since replaced `WaitingHolders`.

## What is still open
**Holds that the audit cannot see.** The rules let an earlier order hold size while it waits, and then not take it. No venue's record shows a hold, so the audit reports the later order as `price-passed-over`.
The audit [now works out who could hold](holds-in-the-audit.md).

Before `WaitingHolders`, three of 36 fresh simulated seeds of `sick-venue`, `price-run` and `price-run` with `orders.workForMs=400` failed that check.
They had one router, 20 traders and 20,000 updates a second, and `sick-venue` had 5 s of warm-up. We ran those three again with every plan printed.

| Run | What the plans show |
|---|---|
| `price-run` with 400 ms, seed 8303 | An earlier `gtd` order held dogwood's size for 400 ms as its fallback, and then filled on elm. The later order went to cedar, for 11 cents less. |
| `sick-venue`, seed 8301 | Of five orders traced, one lost its turn as above. Four passed over size on birch, which was busy, while earlier orders held size at that price. The report names no other order. |
| `price-run` with 400 ms, seed 8208 | It had failed on an older build, and now took another course and passed. Its finding was not traced. |

With `WaitingHolders` all three pass, and so do six fresh seeds: 8401 to 8403 of `price-run` with 400 ms, and 8404 to 8406 of `sick-venue`.
That proves little, since any change of plans gives a seed another course, and nothing was done about the holds.
