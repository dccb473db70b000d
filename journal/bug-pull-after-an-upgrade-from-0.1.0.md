# A pull just after an upgrade from 0.1.0 can be undone (open)

**Found by** a model-run tester of the operator's tools. One router was upgraded from 0.1.0, pulled 299 children and was killed. The other two then started, and sent all 299 again. They were cancelled once the first was back.

**Cause.** 0.1.0 did not log the cancels by which it moved a child. So until a venue has listed twice, a leader takes an unlogged cancel of such an order for a move, and rests the order again.

**Why it stays.** The two routers that are up have the same logs in both cases, and a venue says only that the desk asked for the cancel. Ending every such order would obey the pull,
but would cancel each order that was being moved when 0.1.0 stopped, in every upgrade. The pull needs no leader to have run since the upgrade, and its router to go down before one does.

**Test.** `CancelLogTest.aPullJustAfterTheUpgradeIsNotTakenForSuchAMove` is expected to fail. The test before it has the same steps, and needs the opposite.
