# A far venue's first reductions became cancels

**Found by** a reading of the code.

**How it showed.** With a venue 300 ms away, a smaller size lost its place in the queue.

**Cause.** Until a leader had timed several trips, it waited 150 ms for the confirmation.

**Fix.** It waits for at least twice the quickest reply so far.

**Cost.** None.

**Test.** `ReducingTest.aFarVenuesFirstReductionGetsTheTimeThatItsOnlyReplyTook`.
