# A new order takes size before an older one that waits for it

**Open.** Suspected from reading, and shown at `e51b955f`. The older order fills later or less. No limit or size is broken.

**Cause.** Before an order takes, it lets earlier orders in its side's `SideQueue` choose. An order that rests, or that waits under `workForMs` with no size in sight, is not in that queue.
It is offered size by `ContractQueue`, which comes later in two cases.

| Case | A new order wins for | To show it with `TestShard` |
|---|---|---|
| New size appears. `RestingOrders` gathers book changes before it looks. | 1 ms | Rest a buy on A, or submit an `ioc` with `workForMs: 20000`. Show 100 on B, and submit another buy at once. The second gets the child. |
| A rejected child gives up its claim. No book changes, so a resting order waits for its next round. | Up to 250 ms | Show 100 on B, and submit an `ioc` buy and then a `gtc` one, which rests on A. Cancel the first and reject its child. A third buy 200 ms later gets the size. |

In the second case an order with `workForMs` keeps its turn, since it has seen the claim.

**On real processes,** on a crowded machine, four connections sent `ioc` orders for one contract without a pause while 100 appeared on a venue.
The older order lost the size in 7 of 10 trials with `workForMs`, and in 9 of 10 when it rested on another venue. The audit cannot see this, since it judges only `ioc` orders and prices that stood from before them.

**A possible fix,** not tried: review a changed contract's queue before planning a new order in it, and count a claim that ends unused as a change.
