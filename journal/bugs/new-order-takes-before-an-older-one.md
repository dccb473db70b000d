# A new order takes size before an older one that waits for it

**Fixed.** Suspected from reading, and shown at `e51b955f`. The older order fills later or less. No limit or size is broken.

**Cause.** Before an order takes, it lets earlier orders in its side's `SideQueue` choose. An order that rests, or that waits under `workForMs` with no size in sight, is not in that queue.
It is offered size by `ContractQueue`, which comes later in two cases.

| Case | A new order wins for | To show it with `TestShard` |
|---|---|---|
| New size appears. `RestingOrders` gathers book changes before it looks. | 1 ms | Rest a buy on A, or submit an `ioc` with `workForMs: 20000`. Show 100 on B, and submit another buy at once. The second gets the child. |
| A rejected child gives up its claim. No book changes, so a resting order waits for its next round. | Up to 250 ms | Show 100 on B, and submit an `ioc` buy and then a `gtc` one, which rests on A. Cancel the first and reject its child. A third buy 200 ms later gets the size. |

In the second case an order with `workForMs` keeps its turn, since it has seen the claim.

**On real processes,** on a crowded machine, four connections sent `ioc` orders for one contract without a pause while 100 appeared on a venue.
The older order lost the size in 7 of 10 trials with `workForMs`, and in 9 of 10 when it rested on another venue. The audit cannot see this, since it judges only `ioc` orders and prices that stood from before them.

**Fix.** The check is made where the turn is lost, when an order takes. `Routing.planInTurn` has `ContractQueue` serve the older orders whose limits allow the plan's best price, and then plans again.
That covers both cases, and any other way in which size comes free. Our first idea, to count a claim that ends as a change of the book, would have needed an event for each such way.
It costs one comparison when the boldest resting limit is short of the price. `OlderOrdersFirstTest` has the cases. One story in `IdleOrdersTest` relied on the bug, and now submits its `ioc` order first.

**The bound.** A jump can put thousands of resting orders within reach at once, and new orders must not wait for all their moves. So a taker stops serving them when eight have passed the size over,
after 512 looks, or while 256 moves are under way. The rest are served at the pace of any large job.
