# A log that turns slow is learned late

**Found by** a model-run tester of the last fixes, on real processes.

**How it showed.** Every disk turned 350 ms slow. 28 children in a row for a `deadline` venue were abandoned unsent, and an `ioc` order with 8 s to work filled nothing from a full book, in three runs of three. No answer was wrong.

**Cause.** A child's deadline allows twice the p99 of a commit, and `Quantiles` sorts its samples only at every 32nd.

**Fix.** [One backoff rule](../deadlines-by-backoff.md).

**Test.** `LateChildrenTest.aLogThatHasTurnedSlowIsAllowedForAfterTwoCommits`.
