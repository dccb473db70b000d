# After a bust, the position limit refused an amendment that added nothing

**Found by** a model-run tester (a first pass over all parts).

**How it showed.** Half of a bid filled and was busted, another order took that room, and the bid could not be repriced.

**Cause.** The check counted the amended order's whole size, although busted size is never routed again.

**Fix.** It subtracts the busted size, as `Exposure` does for every other order, from the log's marker for the new rules on.

**Cost.** None.

**Test.** `CorrectionsTest.bustedSizeDoesNotCountAgainstThePositionWhenItsOrderIsAmended`.
