# Leads on orders, leases, FIX and Python

"Ran" means in the project's own tests, and not on real processes.

| Lead | Outcome |
|---|---|
| A held-up cancel goes unnoticed behind older held-up messages | [Fixed](../bugs/slow-link-passes-for-a-clock.md). Ran. |
| An `OrderStream` repeats a state after `break` | [Fixed](../bugs/python-without-its-stream.md). Ran. |
| A PossResend order over three minutes old is rejected with no cancel-all | [Fixed](../bugs/copy-outlives-its-cancel-all.md). Ran. |
| 9 of 600 QuickFIX/J orders behind a mass cancel were lost | Already fixed by [message numbers](../bugs/replay-loses-orders-behind-a-mass-cancel.md). Ran its test, but not the 600 orders. |
| An order from a cut link is dated by its arrival | Already fixed by [one way of dating](../dating-fix-requests.md). Ran `MassCancelOrderTest`. |
| A Logon that was read late cannot begin a lease | Already fixed by [the kernel's date](../bugs/t8-stalls-cost-an-engine-its-lease.md), on Linux. Read. |
| `cancel --id X` ends the order whose amendId is X | [Already fixed](../bugs/t16-amend-ids-and-room-for-leases.md). Ran `CancelAllTest`. |
| A Logon inside a session ignores its lease | [Already fixed](../bugs/t15-lease-of-a-second-logon.md). Ran `SessionTest`. |
| Every FIX port shuts at once when a shard is lost | [Already fixed](../bugs/t14-lost-shard-shuts-every-port.md). Ran `SessionTest`. |
| Merged cancel-alls bar an order that none selects | Already fixed for up to 250 different selections among 500 cancels. Ran `StandingCancelsTest`. Past that, an order from before them is refused. |
| `CancelAllHandler`'s lines are bounded only for each trader | [Already fixed](../bugs/bounds-only-for-each-trader.md). Read. |
| A session that logs on while a shard is down forgets no order | Fixed, and `OpeningReportsTest` shows it. |
| Python's first renewal raises `Refused` after a 504 | Already fixed: a renewal that some shards saved is enough, and any other 504 leaves doubt. Ran `test_failing_routers.py`. |
| Python loses its lease behind three silent routers | Already fixed by asking all at once. Ran the same. |
| A live engine loses its lease on a router that stalls | [Already fixed](../bugs/t8-stalls-cost-an-engine-its-lease.md). Ran `BotSessionTest`. |
| A refused request's ClOrdID gets OrdStatus 8 once its order has ended | Not tried. The manual says so, and to ask by OrderID. |
| Under overload: silent streams, slow cancels, and leases that lapse 2 to 7 s late | Not tried. |
| Python's `finished` never returns for another trader's order | [Fixed](../bugs/python-and-another-traders-order.md). Ran. |
| After a restore, Python's `ToldVersions` hides an order's later states | [Fixed](../bugs/python-hides-a-restored-state.md). Ran. |
| `Leases.remove` leaves a lease's silence | [Fixed](../bugs/lapsed-lease-leaves-its-silence.md). Ran. |
| An operator may amend a trader's order upwards | Not tried over HTTP. Read: over FIX an operator acts only as a trader. |
| A session was logged out while a shard was down for all | Did not reproduce in `SessionTest`. Not tried on real processes. |
| A stock engine's replacement got "amendId is that of an old amendment" | Not tried. |
| `lease --keep` cannot start while a shard is down | Not tried. |
| An untraced 409 `overtaken`, under turns at sessions | No fault. Read in that run's record: a cancel-all of the contract was written 292 ms after the submit was decided, and got 503 `held-up`. That answer says that the cancel stands for the orders that surely came first. The checker takes every 503 for a request that was not saved. |
