# A sale of carried size was taken to need cash

**Found by** a model-run tester of the operator's tools.

**How it showed.** A venue's cash had all gone on 100 contracts under 0.4.0. After the upgrade, a sale of those 100 passed over that venue's bid of 0.85, and opened a short at 0.75 elsewhere.

**Cause.** What a child closes was read from the position on its venue. Carried size has no venue, so it was left out.

**Fix.** Carried size counts as closable on every venue. One that does not hold it rejects the child.

A model-run tester of prices then showed that an order of one round filled nothing, time after time. Such an order now counts on carried size only if no venue is sure to take all of it. So it can still pass over the venue that holds the size.

**Cost.** A venue that is out of cash gets some children that it rejects, until the size has been booked with `adjust --carried`. After a reject, half of the child goes to the next best price.

**Test.** `VenueCashTest.closingSizeThatWasCarriedOverWithNoVenueNeedsNoCash`.
