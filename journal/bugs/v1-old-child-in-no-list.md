# An old child was in none of Kalshi's lists

**Found by** a model-run tester of the venues' connectors.

**How it showed.** After a restore, 60 orders whose cancels had been confirmed traded, and nothing stopped the desk. A lost fill took 30 s to find, and 1,170 expired orders were still open after 40 s.

**Cause.** Kalshi selects ended orders by when they were made. The router took a list for whole, though it lacked a child that was made before its start and ended after.

**Fix.** On every venue, a list counts only once each unsettled child that it lacks has been answered for (`UnlistedChildren`). Where an adapter says that it lists by creation, and many children wait for queries, a second list reaches back to the oldest. Its pages take turns with those queries, and it ends when few are left, which bounds it.

**Cost.** A query for each child that a list lacks. After a start with no witness, the shard reopens only when those are answered.

**Test.** `KalshiOldChildrenTest`, `AfterLogonTest.aChildThatAReadersListLacksIsAskedAboutAtOnce`, and `AdapterContract.aListHasAnOlderChildThatEndedAfterItsStart`.
