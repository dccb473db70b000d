# Size that was claimed for a move counted as gone

**Found by** a model-run tester of the routing fixes. A resting child was called back to take 0.50 elsewhere, and filled before its cancel arrived. A later order had meanwhile paid $710.00 for $517.38, and the 0.50 stayed on offer.

**Cause.** The claim had no turn, so no order doubted it.

**Fix.** It has a turn, like a child's claim. The claims of a leg that waits for a busy venue or for a colleague still have none: that leg takes its size however the wait's messages turn out, unless its order ends first.

**Cost.** A later order waits for the cancel's round trip, for at most 2 s.

**Test.** `SharedLevelTest.sizeThatARestingOrderIsComingBackForIsInDoubt`.
