# An order was planned under terms that were being amended

**Found by** campaign seed 83000933, at `36198732`.

**How it showed.** The ledger refused a child that could have broken the new limit. It reached no venue, but the order waited, and several refusals in a row would have cancelled it.

**Cause.** An order with an unanswered child trades on under the stricter of its old and new terms. `Routing` chose to route on that view, then lifted the mark, and so planned under the old terms.

**Fix.** It looks again after the mark has changed.

**Cost.** None was measured.

**Test.** `AmendingTest.anOrderWhoseUnansweredChildEndsIsNotPlannedUnderTermsThatAreBeingAmended`. The seed passes with the fix.
