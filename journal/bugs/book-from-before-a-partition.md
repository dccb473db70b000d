# A book's `own` was as old as a partition

**Found by** a model-run checker, in the outside check's run "Three". For up to 0.3 s after a partition healed, a router showed another firm's size as the desk's own.

**Cause.** A book was read from the router's own replica, however far that was behind. Its feed was current, and its ledger was not.

**Fix.** A book waits for its shard's read index, as an order does.

**Cost.** A round trip to the leader, shared with other reads. A contract has no book while its shard has no leader.

**Test.** `CutOffFrontTest.noBookIsGivenFromALedgerThatMayBeBehind`.
