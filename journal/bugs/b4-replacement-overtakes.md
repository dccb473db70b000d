# B4: a FIX replacement overtook an earlier one

**Found by** a model-run tester of the clients, and one who kept a record under load.

**How it showed.** Four replacements went back to back, and the last named the first ClOrdID. It ran second, so the third's terms stayed, and filled.

**Cause.** Requests took turns by the names in them, and an order has many names.

**Fix.** Each request is traced to its order first (`OrderNames`), and takes its turn by that (`RequestTurns`). A name that the session does not know is looked up as
the message is read, and later requests on that Symbol wait for the answer. One queue for each Symbol would have been simpler, but 5,000 cancels in one contract would each have waited for a commit.

**Cost.** One read before a request about an order that the session has not been told of, as after a reconnection.

**Tests.** `RequestOrderTest.aReplacementWaitsForTheOneBeforeItWhateverEachCallsTheOrder`, over every pair of names, in a session that knows the order and one that does not.
