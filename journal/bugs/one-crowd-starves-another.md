# A large expiry on one venue made orders on another fill late

**Found by** a model-run tester of the core.

**How it showed.** With no fault, 40 orders expired on a venue that takes 10 messages a second. A colleague had 3,000 on another venue that expired 3 s later. Up to 20 of the 40 filled over a second late.

**Cause.** `EarlyWithdrawals` served one crowd at a time: the one with the most surplus cancels. A fast venue's was always the largest.

**Fix.** The leader and each venue have a crowd and a ranking of their own.

**Cost.** An order in two crowds is ranked twice. That was not timed.

**Test.** `EarlyWithdrawalsTest.aLargerAndLaterCrowdElsewhereLeavesASlowVenueItsTurn`.
