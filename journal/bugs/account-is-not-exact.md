# An account's name was not exact at every door

**Found by** two model-run testers, on real processes.

| How it showed | Cause | Fix |
|---|---|---|
| `GET /v1/orders?account=` and `list --account ''` listed every customer's orders. | That call alone read the parameter unchecked. | It gets 400. The command line and the console leave the parameter out. |
| Python's `cancel_all(account=None)` cancelled for every customer, and reads raised a bare `TypeError`. | `None` was the default. | Only leaving it out means all. `None` in any query raises a `ValueError` that names it. |
| In a FIX session that had declared ISO-8859-1, a name whose bytes were also valid UTF-8 became another customer. | UTF-8 was tried first, to take back ids that could only be written so. | Such a name is rejected, except in the cancel of one order. [Reading it as declared was wrong too](own-account-sent-back.md). |
| A FIX cancel that named bob cancelled ann's order. | Tag 1 of a cancel was not read. | It is rejected. Other traders' labels are still ignored there. |

**Cost.** A broker's FIX cancel with tag 1 looks its order up first, unless the session knows it. The command line of 0.7.0 cannot list orders.

**What is left.** A session that declares no charset is still read as UTF-8 wherever that is valid.

**Tests.** `BrokerCommandsTest`, `CharsetTest.aBrokersAccountIsNeverGuessedAndGuardsItsCancel`, and `test_broker.py`.
