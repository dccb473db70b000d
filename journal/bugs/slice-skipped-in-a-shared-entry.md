# Slices were skipped whenever the leader had other work

**Found by** a model-run tester (ST6), on real processes and with no fault.

**How it showed.** Of 160 sliced orders that entered together, 56 to 101 missed a slice. Their later slices were larger.

**Cause.** `SliceTimers` found a slice due by the wall clock. The ledger judged it by the time of the open entry, which can be 50 ms earlier, and released nothing. The timer then waited for the slice after that.

**Fix.** After a release that changed nothing, the timer takes the next slice from the entry's time, and so tries the same one again 10 ms later.

**Test.** `SlicesTest.oneThatFallsDueWhileAnEarlierCommandWaitsToBeLoggedIsNotSkipped`.

**Left.** The audit does not yet judge a slice that is late or missing.
