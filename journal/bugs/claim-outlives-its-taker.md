# A taker whose end overtook its fills kept its claim

**Found by** a study of the slowest orders at the peak.

**How it showed.** The size that the child had taken was subtracted from the book a second time, and later orders waited in doubt until the claim's estimated end.

**Cause.** `ChildEffects.ended` released the claim only if the fills were already known, and nothing released it when they came.

**Fix.** The claim now ends when the feed has passed the child's end, or when the last fill comes, whichever is first.

**What it cost.** The needless wait had been catching refills. [The wait for refills](../plan-in-steps.md#the-wait-for-refills) now does that on purpose.

**Tests.** `SharedLevelTest.aTakerWhoseEndOvertookItsFillIsNotSubtractedTwice` and `aFillThatComesAfterItsChildsEndLeavesNothingInDoubt`.
