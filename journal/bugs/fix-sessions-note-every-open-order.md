# One trader's FIX sessions ran a router out of heap

**Found by** a model-run tester of clients' records.

**How it showed.** A trader rested 80,000 orders, and logged on sessions that only read. With a heap of 512 MB, the router died at the 14th Logon.

**Cause.** Each session notes what it has reported of every open order, in about 300 bytes. No budget counted that.

**Fix.** `FollowedOrders` gives those notes a quarter of the heap. Past it, the trader who takes most is logged out of its newest session, so its older ones and other traders' go on. Where orders come from another router's replica, each session has its own copies, and those count too.
`SessionBudget` was not used, since it is split among the API threads, and one drop copy can need more than a thread's part. A `ByteBudget` refuses whoever grows next, who may be a bystander.

**Cost.** Fewer sessions fit than before. In the tester's case five do, where ten had worked. The other eleven were ended, and the router lived. The connection is closed at once to free its memory, so five of them did not get the Logout's text.
A session takes a shared lock for each order that it hears of. That was not timed.

**Test.** `FollowedOrdersTest`, whose two tests of the limit failed without the fix. The count of copies was tested only with a stand-in for the cluster.
