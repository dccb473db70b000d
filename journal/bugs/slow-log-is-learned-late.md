# A log that turns slow is learned late (open)

**Found by** a model-run tester of the last fixes, on real processes.

**How it showed.** Every disk turned 350 ms slow. 28 children in a row for a `deadline` venue were abandoned unsent, and an `ioc` order with 8 s to work filled nothing from a full book, in three runs of three. No answer was wrong.

**Cause.** A child's deadline allows twice the p99 of a commit, and `Quantiles` sorts its samples only at every 32nd.

**No fix was tried.** It was found too late to check one. Sorting at once when a sample is far above the quantile should do, but it changes the timing of every venue too.

**Test.** `CommitTimingTest` is expected to fail.
