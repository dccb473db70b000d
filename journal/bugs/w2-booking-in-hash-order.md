# Lost fills were booked in the order of a hash

**Found by** a model-run tester of the books.

**How it showed.** After a restore and `reconcile --book`, realized profit was −245.68 where it had been +104.32.

**Cause.** The fills came pile by pile from a hash map, and average cost depends on their order.

**Fix.** `MissingFills` sorts them by the venues' times, and then by their places in the record.

**Cost.** None. They still come after whatever has traded since the restore.

**Test.** `BookingLostFillsTest.everyFillIsBookedInTheVenuesOrder`.
