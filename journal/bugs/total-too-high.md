# One total that was too high closed a venue for good

**Found by** a model-run tester of clients and connectors. One fill report gave a cumulative size of 50, or of a million, for a fill of 40. The order stayed paused, each lift of the quarantine lasted half a second, and a settlement with the true fill got 409.

**Cause.** A child's total never comes down, so each true answer contradicted it. A settlement had to account for all of it.

**Fix.** If the child has ended and its venue is quarantined, a settlement may come to less than the venue's total. It keeps every fill that is booked, and may not have `--route`, so it cannot overfill. The venue's later figures still replace the operator's.

To believe the lower total without an operator was rejected: either of the two may be the wrong one, and the lower frees size.

**Cost.** The order still waits for an operator. If the child is still working, it must be cancelled first.

**Tests.** `SettleByHandTest.aTotalThatItsVenueHasContradictedGivesWayToTheTrueFills`, and the test after it.
