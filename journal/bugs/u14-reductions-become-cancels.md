# Reductions lost their places when a venue was out of messages

**Found by** a model-run tester of routing.

**How it showed.** A trader halved 60 bids on a venue that takes 40 messages a second. In two runs, 32 and 58 were cancelled and sent again.

**Cause.** A reduction needed room for a new child. Without it the child was cancelled, and that waiting cancel ruled out every later reduction.

**Fix.** Reductions wait in the scheduler, behind cancels and ahead of new children. One that still waits when its session ends becomes a cancel.

**Cost.** A long run of cancels delays reductions, and their children can fill at the old size meanwhile.

**Test.** `ReducingTest.reductionsWaitForTheVenuesMessagesAndKeepTheirPlaces`.
