# Many open orders of one account stalled each leader in turn

**Found by** a model-run tester (LI3), on real processes.

**How it showed.** A broker entered orders for one account in one contract. The shard stalled for 1 s near 22,000 of them and for 8 s near 87,000, and the book never grew past that.

**Cause.** `OpenOrdersOfCustomers` put all of a position's orders under one hash, in a table that probes linearly. Each insertion was linear, and a resize quadratic.

**Fix.** `NumbersByHash` stores only a hash's newest order under it, and links the others to that. It is still only arrays, so a takeover visits no order.
The index also leaves out orders that have no child, which a close never needed. A close beside a large book of waiting stops used to visit them all.

A set for each position would have been simpler. By calculation it costs about 150 bytes for each customer, and a takeover would have to visit each.

**Cost.** Two more probes for a customer's order. Orders that share a position take about 100 more bytes while they have a child out.

**Tests.** `LargeBookTest.oneAccountMayHaveAllOfAShardsOrders` and `aCloseDoesNotVisitItsAccountsOrdersThatHaveNoChild`, and `NumbersByHashTest`.
