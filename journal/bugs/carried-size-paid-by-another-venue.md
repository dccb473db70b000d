# One venue's result paid carried size that was held on another

**Found by** a model-run tester of the operator's tools.

**How it showed.** 100 were bought on birch before an upgrade. Alder alone reported a payout of 1, and the position showed as paid and could retire.

**Cause.** One venue's word counted as the agreement of all.

**Fix.** A position stores the venues that listed its contract when its size was carried, and is paid once all of them have the same result. Today's listings would let an edit change past days.

**Cost.** If one of those venues never reports, an operator must resolve the contract.

**Test.** `BooksTest.carriedSizeIsPaidOnlyOnceEveryVenueThatMayHoldItAgrees`.
