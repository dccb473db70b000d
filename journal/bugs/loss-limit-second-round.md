# The leaders' loss limit hid some losses and invented others

**Found by** a model-run tester, on real processes, before [the design](../loss-by-leaders.md) was released.

| How it showed | Cause | Fix | Test in `LossLimitTest` |
|---|---|---|---|
| After `admin unadjust`, what the mistaken position had made stayed in the day. | The undo went into the opening at its own moment's mark. | The `LossBook` keeps what each adjustment of the day put in, and an undo takes that out. | `anAdjustmentThatIsUndoneLeavesNoTraceInTheDay` |
| With one shard away and 75 ms between routers, no loss was ever judged. | A check judged once, after 250 ms, and a later answer only if every shard had given one. | Each answer after that moment is judged. | `aSlowShardIsJudgedWhileAnotherIsAway` |
| A result's whole loss vanished. | The result was taken as the price of an opening that was still a guess. | A result leaves a booking's guess standing. It replaces an opening's only in a term's first 30 s, when it may be the night's. | `aResultCountsAgainstABookingThatNeverHadAPrice`, `aResultOfTodayCountsThoughTheDayOpenedWithNoPrice` |
| A day opened at a wide venue's middle, or at the evening's mark beside a lone bid. | Any handover at the day's start made it late, and a late day took whatever showed first. | A leader logs that it kept the marks just before the day. An old mark becomes current only between two sides, or when one side moves it. | `aDayDoesNotOpenAtTheMiddleOfAWideVenue`, `aOneSidedMorningBringsNoNightIntoTheDay` |

The tester also found that `admin adjust` could not give `tradedAt`, and that a repeat which added it was accepted and changed nothing. There is now `--traded-at`, and such a repeat is refused (`PositionCommandsTest`).

**Cost.** A row for each adjustment until the next day, and one log entry a day on each shard. After a late opening, a move while only one side shows, and does not reach the old mark, is taken for the night's.

**Still open,** each with a marked test.
- A booking beside an empty side counts from the last mark. Waiting for the next middle would hide any fall in between, and the adjustment's own price may be months old.
- An undo of an earlier day's adjustment needs the marks of the day's start, which are not kept.
