# Each day's start made every shard copy the desk

**Found by** a model-run tester, on real processes.

**How it showed.** With 1,800 traders and no limit, trading stalled for 0.5 to 15 s at each day's start.

**Cause.** All traders' opening profits were saved as one revision. It was too large for the history, so every shard copied the whole desk.

**Fix.** Each shard logs its own openings, in slices, and only those that have changed. The desk has no part in it. See [the design](../loss-by-leaders.md).

**Tests.** `LossLimitTest.aDayBeginsWithNoRevisionOfTheDesk`. `theOpeningThatRelease070KeptInTheDeskHolds` covers an upgrade during a day.
