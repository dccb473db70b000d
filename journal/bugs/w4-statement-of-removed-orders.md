# A past day's statement lost its trades

**Found by** a model-run tester of replicas.

**How it showed.** After `retentionDays` was raised, or on a router with a slow clock, a day whose orders had been removed was answered with 200 and no trades.

**Cause.** The replica compared the span with its own clock, less today's setting.

**Fix.** The archive stores the latest booking that it has removed, and the ledger that of any position dropped with its name. A span must [begin after both](../whole-spans.md).

**Cost.** An archive from which 0.5.0 removed orders has no such time, so spans begin after its oldest order, or after the upgrade if it has none.

**Test.** `StatementTest.aDayWhoseOrdersHaveGoneIsRefusedEvenIfTheRetentionIsRaised` and the two that follow it.
