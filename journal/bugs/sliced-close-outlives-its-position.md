# A sliced close outlived its position, and sold the next one

**Found by** a model-run tester of [the fix for a sliced close in a halt](sliced-close-in-a-halt.md), which caused it. It was never released.

**How it showed.** The trader sold the rest of the position with an ordinary order. The close stayed open, and later sold most of a new purchase.

**Cause.** With nothing held on any venue, `SliceTimers` released no slice. It was that release which had woken the order to end it.

**Fix.** A close with nothing left to close gets its next slice, and so ends.

**Test.** `SlicesTest.aSlicedCloseEndsAtItsNextSliceOnceThePositionHasGone`.
