# E7: colleagues hid a venue again

**Found by** a model-run tester, from limits that our own docs admitted. A sell of 10,000 filled nothing behind a bid that had stepped aside 2,500 times, behind 21 one-lots on a venue of 80 messages a second,
and behind a remainder under the least size.

**Cause.** Stepping aside was bounded by totals: an order's children, the size of the crowd, and whether the child could rest again.

**Fix.** A child steps aside whenever the gain exceeds its loss, which no longer rises with its age or the crowd. A remainder that cannot rest again loses $1 a contract. Spent children are trimmed
by their count (`ChildAllowance`), so an order does not grow. A crowd is asked a thousand at a time, if the venue's limit lets the cancels through in the taker's time.

The rate of moves is bounded by each venue's message limit, and by the two round trips that a move takes. An order's own moves towards its limit are up to 5 s apart, and no longer stop at 2,500.

**Cost.** An order with 256 children or more shows only its last 32 unfilled ones.

**Tests.** `LongLifeTest`, `OwnOrdersTest.aCrowdOfAnySizeStepsAsideIfTheGainExceedsItsLoss` and `KeepingPlaceTest`.
