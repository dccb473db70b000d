# An order in dollars overspent after a fee fell

**Found by** a model-run tester, on real processes.

**How it showed.** A child of an order for $1,000 filled with a fee of $17.50, and its answers were lost. The venue then made the listing free, and the order spent that $17.50 again elsewhere: $1,017.29 in all.

**Cause.** A child's worst cost was kept nowhere. The planner and the ledger both worked it out again under today's fees, so the reserve of a child that had already filled shrank. A venue's schedule, a listing's own fee and a published fee that a new leader had yet to hear all did that.

**Fix.** The intent of such a child states its worst cost for each contract, and `Amounts` never reserves less. It still reserves more if a fee has risen. A child from 0.7.0 states none, and is reserved at its order's limit.

**Cost.** Two bytes for each child of an order in dollars, behind a new flag. Other children are stored as before.

**What is left.** The alert about a fee that is over its schedule still goes by the listing's fee of today, so it can be raised for such a fill.

**Test.** `AmountsTest.aFeeThatFallsFreesNoMoneyOfAnUnansweredChild`.
