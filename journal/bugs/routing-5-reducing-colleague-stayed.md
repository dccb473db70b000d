# A colleague who was reducing an order did not step aside

**Found by** a model-run tester of the routing fixes. A colleague cut a resting 10 to 9, and a buy that came within the round trip paid $710.00 for $527.50.

**Cause.** No child of an order with a pending amendment could step aside.

**Fix.** That rule is deleted. The cancel's confirmation puts the amendment in force, as it does on a venue that cannot reduce. Whether the child could rest again is judged by its new size.

**Cost.** The reduced child loses its place in the queue, which is counted like any other's.

**Test.** `ReducingTest.aChildThatIsBeingReducedStepsAsideAndRestsAgainWithItsNewSize`.
