# A cancel waited behind replacements that kept being retried

**Found by** a model-run tester of the clients.

**How it showed.** Forty resent replacements went through at the trader's rate of two a second, and the order grew and filled 10 s after its cancel. With shard 0 down, one refused replacement held a cancel for good.

**Cause.** A cancel waited for every earlier request on its order.

**Fix.** It waits half a second, and then passes them. They are refused once the order is being cancelled.

**Tests.** `RequestOrderTest.aCancelPassesAReplacementThatKeepsBeingRetried`.
