# `settle-lost` settled a child that had turned up

**Found by** a model-run tester of the connectors.

**How it showed.** On a shard that waited for its turn at a session, it believed an answer that was 5 s old. An order that had been amended to 40 traded 100. Another run left out a lost child without a word.

**Cause.** With no session, a settlement cannot ask afresh. A new leader has no last answer yet.

**Fix.** It takes only children whose shard is logged on at their venue, and says that there may be more whenever any unknown child is not shown. The session can still end between its look and the settlement.

**Cost.** None.

**Test.** `FlakyRouterTest.lostChildrenAreSettledOnlyWhereTheirVenueCanBeAskedAfresh`.
