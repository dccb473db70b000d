# A pull just after an upgrade from 0.1.0 was undone

**Found by** a model-run tester of the operator's tools. One router was upgraded from 0.1.0, pulled 299 children and was killed. The other two then started, and sent all 299 again. They were cancelled once the first was back.

**Cause.** 0.1.0 did not log the cancels by which it moved a child. So until a venue has listed twice, a leader took an unlogged cancel of such an order for a move, and rested the order again.

**Fix.** Such a cancel ends its order, with the reason `operator`, unless a logged amendment explains it. The routers that are up have the same logs in both cases, and a venue says only that the desk asked for the cancel.
So one of the two must be treated as the other. An order that ends early can be sent again, and a trade after a pull cannot be taken back.

**Cost.** In every upgrade from 0.1.0, an order whose child was being cancelled at the moment of the stop is cancelled, where it used to be moved.

**Still open.** An order with no unlogged cancel goes on. A model-run tester showed two fill after a pull, on real processes: one had no child, and one a pending amendment.
Ending an order in spite of its amendment was tried, and the tester's case still filled. The likely reason is that the leader logs the amendment's own cancel before it hears of the pull's.
Stopping all orders on one such cancel would end the whole book in every upgrade that catches a move under way.
The router that pulled turns on the kill switch when it returns. `soAPullJustAfterAnUpgradeStopsOnlyTheOrderWhoseChildItCancelled` shows the limit.

**Test.** `CancelLogTest.aPullJustAfterTheUpgradeEndsTheOrderWithNoAlarm`. It replaces a test with the same steps, which held that the move goes on.
