# E8: a lost child hid displayed size for good

**Found by** a model-run tester, in a first pass over all parts. One child was lost on its way to a `none` venue. Twenty seconds later nobody could buy the size that it had been aimed at.

**Cause.** A claim ended only with its child's report.

**Fix.** When a taker leaves, its claims get an end on the venue's clock: two usual round trips and 10 ms later. A feed that has passed that time shows whether the size is still there.

**Cost.** If a venue suddenly slows while its feed does not, a second child may go for size that the first is about to take. It misses, and is routed again. Nothing overfills.

**Test.** `SharedLevelTest.noOrderWaitsForAnothersAcknowledgement`.
