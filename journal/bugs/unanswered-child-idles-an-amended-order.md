# One unanswered child idled all of an amended order

**Found by** a model-run tester of the clients' record.

**How it showed.** A buy of 1,000 lost a child of 10 at 0.40, and its limit was lowered to 0.35. The other 990 were cancelled, and neither rested again nor took an offer at 0.25.

**Cause.** An amendment waits for every child that could break it, and an order sent nothing meanwhile.

**Fix.** The ledger admits a child that keeps both the old terms and the new. Once a child has gone unanswered for a second, the planner routes the rest under the smaller size and the more timid limit.

**Cost.** A larger size or a bolder limit in the same amendment still waits for that child.

**Test.** `AmendingTest.anUnansweredChildHoldsOnlyItsOwnSizeOfAnAmendedOrder`.
