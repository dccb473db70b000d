# B15: a filled order was reported Pending New

**Found by** a model-run tester of the clients.

**How it showed.** An order filled, 200 others ended, and it was resent while no leader was in reach.

**Cause.** A session remembers only its last 64 finished orders.

**Fix.** Once it has forgotten any, a resent order gets no Pending New, and waits for its true answer.

**Tests.** `OrderEntryTest.aResentOrderThatEndedLongAgoIsNeverPendingNew`.
