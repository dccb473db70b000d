# A waiver for a power cut also covered the restore before it

**Found by** a review of [the fix for waivers](t1-repeat-after-a-waiver.md).

**How it showed.** Backups were restored while a venue was away, and the power failed during the wait. `admin waive --nothing-restored` was true of the last start, but a forgotten order's repeat then entered again.

**Cause.** Starts with no trading between them counted as one, so that two power cuts in a row needed only one statement.

**Fix.** That rule is gone, and each logged start keeps its own doubt. `--never-restored` speaks for them all. Without it, a second reboot would leave a venue that cannot list in doubt for `retentionDays`. It does not cover a loss that has shown.

A model-run tester of upgrades then found the same hole for starts that 0.5.0 had logged, since those carry no earlier doubt. A repeated `buy --id` traded twice. All the doubt that an upgrade finds now counts as an earlier start's, so only `--never-restored` ends it.

A restore that loses power before a shard has a leader [cannot be told from one slow start](../limits-with-no-fix.md).

**Cost.** After two power cuts with no list between them, an operator needs the other option.

**Test.** `VenueAwayAtStartTest.norOneWhoseWaitThePowerCutEnded` and the one after it, and `ForgottenOrdersTest.anEarlierReleasesStartStaysInDoubtUntilAnOperatorSpeaksForEveryStart`.
