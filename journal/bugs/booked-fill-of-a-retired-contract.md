# A booked fill differed again once its contract had retired

**Found by** a model-run tester of the operator's tools.

**How it showed.** After `--book`, `reconcile` exited 0. After `admin retire`, the same record gave exit 1.

**Cause.** The fill's terms were worked out from today's listing of its symbol. That is missing or another contract's after a retirement or an unlisting.

**Fix.** If the adjustment's contract is no longer listed on that venue, the fill is compared with the adjustment as either outcome of that contract.

**Cost.** Such a fill's symbol is no longer checked.

**Test.** `BookingLostFillsTest.aFillStaysBookedOnceItsListingHasGone`.
