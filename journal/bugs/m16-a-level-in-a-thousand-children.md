# An order at a level's `limitToTake` sent 1,177 children

**Found by** a model-run tester, who bought 20,000 at the limit that the book advised.

**Cause.** `limitToTake` was the tightest limit that admitted children of 16 contracts, and nothing bounded the number of such children.

**Fix.** It is now the tightest limit that takes the level in one child. At any tighter limit, an order sends [at most eight children for a level](../one-crumb.md).

**Tests.** `LimitToTakeTest.anOrderAtALevelsLimitTakesItInOneChildAndATighterOneCannot` and `RoundedFeeTest.aLevelGetsEightLargerBites`.
