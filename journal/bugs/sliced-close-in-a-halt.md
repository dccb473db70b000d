# A sliced close sold a whole halt's slices at once

**Found by** a model-run tester (ST10), on real processes.

**How it showed.** A position on alder was closed in slices of 100 a second, and alder halted for 8 s. It then sold 800 in one child.

**Cause.** `SliceTimers` released a slice if any of the order's venues was open, even one where nothing was held.

**Fix.** For a close, only the venues that hold a part of the position count.

**Test.** `SlicesTest.aSlicedCloseWaitsWhileOnlyTheVenueThatHoldsItHasHalted`.

**Left,** by reading: slices still pile up while the only open venue has no cash or keeps rejecting, or the order awaits its lease's renewal.
