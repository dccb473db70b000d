# A flood's refusals outlasted it by 42 s

**Partly fixed.** Refusals now end with the last of the flood's own orders. On five cores, those still come for too long for the promise check.

**Found by** a model-run tester who checked clients' records. 600 traders made 20,000 orders a second for 15 s, and the check allows other traders no 429 from 10 s after that.

## The trace

The routers' audit trails date each id's first arrival. On five cores the routers answered about 16,000 requests a second, so 229,000 orders were still in the clients' queues when the last was made.
These are one run each, with seed 2, on five cores of a crowded machine whose speed varied by half. Times are seconds after the last order was made.

| Code | Orders a second | Lines in the trails for each order | The last id first arrived | The last 429 to another trader |
|---|--:|--:|--:|--:|
| Before | 20,000 | 2.9 | 35 | 38 |
| The load's copies bounded | 20,000 | 2.4 | 23 | 26 |
| All three fixes | 20,000 | 2.7 | 38 | 37 |
| Later, without the wider window | 20,000 | 2.8 | 35 | 38 |
| Later, with it | 20,000 | 2.6 | 32 | 32 |
| Before | 12,000 | 3.3 | 33 | 38 |
| All three fixes | 12,000 | 2.5 | 29 | 29 |
| All three, with `--frugal` | 8,000 | 2.4 | 16 | 14 |

So most of the 42 s was the flood itself. Three things fed it.

| Cause | Fix | Test |
|---|---|---|
| The load added a copy of an open order every 6 s, even behind copies that had not left. So the queue grew with its own length. | At most one waits for each router. | `TradingFloorTest.aSubmitWaitsInTheClientAtMostOnceForEachRouter` |
| Copies of settled orders filled a front's window, and their answers never widened it. Each refusal renewed the flood, for as long as copies came. | A quick answer that makes no order widens a window that is in use. | `ThrottleTest.repeatsOfSettledOrdersDoNotKeepNewOnesOutOnceTheFloodHasPassed` |
| The leader queued a copy of a dismissed order as a new one, counted it towards a flood and its trader's rate, and planned it. | It is refused at once. | `FloodTest.copiesOfADismissedOrderAreNoFloodAndUseUpNoRate` |

**Cost.** More copies reach the leader, until their answers take 300 ms. The two later runs took as many orders, 25,273 and 25,076.

## What is left

In the first run, 98% of the late refusals fell on two traders who send 15 to 18 orders a second when all is calm. That is as much as arrived from a flooder, and whoever sends most is refused first.

- **Letting each trader keep its rate from before the flood** would spare them. It was not built, since it changes the promise of who is refused first.
- **Having the load withdraw its stale copies** would shorten the run. It was not done, since it makes the test kinder and no router better.
- **Cheaper refusals** only move the rate at which the clients' queues grow.

Three of the eight runs, one of them before the fixes, also refused one amendment as `held-up`. In one run with the fixes, two children filled up to 0.3 s after their expiry.
