# A sale of carried size was taken to need cash

**Found by** a model-run tester of the operator's tools.

**How it showed.** A venue's cash had all gone on 100 contracts under 0.4.0. After the upgrade, a sale of those 100 passed over that venue's bid of 0.85, and opened a short at 0.75 elsewhere.

**Cause.** What a child closes was read from the position on its venue. Carried size has no venue, so it was left out.

**Fix.** Carried size counts as closable on every venue. One that does not hold it rejects the child.

A model-run tester of prices then showed that an order of one round filled nothing, time after time. Counting on carried size only if no venue was sure to take the order mended that, but passed over the venue that held the size again. Only a reject tells the two cases apart. So such an order now goes to the best price too, and a round that ends in this reject does not count as its one.

**Cost.** A venue that is out of cash gets some children that it rejects, until the size has been booked with `adjust --carried`. After a reject, half of the child goes to the next best price.

**Test.** `VenueCashTest.closingSizeThatWasCarriedOverWithNoVenueNeedsNoCash`, and the three tests of an order of one round beside it.
