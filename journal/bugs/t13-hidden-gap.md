# A trader's stream hid its gap

**Found by** a model-run tester who followed up leads.

**How it showed.** A stream that was resumed after a restore, or past retention, sent only `live`. A bid that had been lost or had filled still looked open.

**Cause.** Only the drop copy was told, for fear that a trader's program takes every message for an order. And a gap was found only from a cursor in the lost part, whereas a FIX session's cursor is restored with the log.

**Fix.** Every reader is told, over the WebSocket and over FIX. So is each one whose cursor is from before a loss, or that is connected when the loss is found.
The console loads its orders again and says so. The Python client asks about each open order, takes the answer even if its version is lower, and ends one that is gone as `unknown`, so a `StandingOrder` quotes again.

**Cost.** A program must expect a message that is no order, and Python's `order_stream` can raise `StreamGap`.

**Test.** `OrderWebSocketTest.aTraderIsToldOfAGap`, `GapNewsTest`, `StreamGapTest.soDoesACursorFromBeforeALoss`, the console's `GapTest`, and `test_versions.py`.
