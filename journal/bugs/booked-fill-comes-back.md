# `reconcile` passed a fill that was counted twice

**Found by** a model-run tester, on real processes.

**How it showed.** After a restore, `reconcile --book` booked a lost purchase of 11. That shard was then restored from a newer backup, which had the order. The position was 22, and `reconcile` exited 0 with no difference.

**Cause.** The adjustment is in the desk, which shard 0 had kept, and the fill is in its own shard. `reconcile` looked for an adjustment only if the desk lacked the fill.

**Fix.** A fill that has both an order and a standing `missing-` adjustment is a difference, which names the `admin unadjust` to run. The cluster does not undo the adjustment by itself, so the position is too large until then.

**Test.** `BookingLostFillsTest.aBookedFillThatALaterRestoreBringsBackDiffersUntilItsAdjustmentIsUndone`.
