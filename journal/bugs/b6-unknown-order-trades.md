# B6: an order traded after OrdStatus 8

**Found by** a model-run first pass over all parts, and a model-run tester of the clients.

**How it showed.** A status request or a cancel was told "unknown order", and then a paused router woke and entered it. With no fault, a cancel that named a refused replacement got the same answer, and the order lived on.

**Cause.** "Unknown" was a read, and bound nobody. A refused replacement's ClOrdID named nothing.

**Fix.** `OrderFinder` saves a tombstone before it says "unknown", and otherwise the answer is reason 4. The answer waits one tick of the trader's clock, so that an order sent in reply is not kept out.
A session remembers its last 1,000 refused ClOrdIDs as names of their orders. A later session [asks shard 0](refused-name-in-a-later-session.md).

**Cost.** A commit for each unknown ClOrdID, and at most 2,500 of them for a trader on a shard in 3 minutes.

**Tests.** In `RequestOrderTest`: `anOrderThatWasCalledUnknownNeverEntersButALaterMessageDoes` and `anOrderIsNotCalledUnknownUnlessThatCanBeSaved`. Also `RefusedNameTest.aRefusedReplacementNamesItsOrderUntilTheRefusalIsRead`.
