# Kalshi's reads were dated by a guess

**Found by** a model-run tester, on real processes.

**How it showed.**

1. Kalshi's reads stalled for 4 s, while a child part filled and was cancelled. A read still showed it resting, and the router quarantined Kalshi for the contradiction.
2. Reads trailed by 20 s, and a filled child's acknowledgement was lost. `admin settle-lost` showed it as `shut-out`, on an answer from 12 s before it was made, and settled it as unfilled.

**Causes.** A read was dated "now, less the lag as last measured", which runs on while the store stands still. `shut-out` compared two such dates, and never the time of the group's triggering. And a settlement ignored an answer that was too old, but then took the lack of any other for silence.

**Fix.**

- A read's date is the last time that Kalshi has stated, with nothing added. A query first asks for that time, unless it was stated within 500 ms. Using only the routine reading would have made answers seem up to 3 s old, and slowed every repeat of a cancel by as much.
- `shut-out` takes a read from after the triggering was confirmed.
- At any venue, a "not found" that may be from before the child's arrival is not shown as its last answer. So neither `settle-lost` nor the console offers that child. A settlement that gets only such answers is refused.

**Cost.** A query at Kalshi may take one more round trip, and each shard's queries up to two more reads a second. No unacknowledged child can be settled while its venue's reads stand before its making.

**Tests.** In `KalshiFaultsTest`: `aStallOfItsReadsDoesNotQuarantineKalshi`, `anAnswerThatIsOlderThanAChildNeitherShowsItLostNorLetsItBeSettled` and `aChildIsShutOutOnlyByAReadFromAfterItsGroupsTriggering`.
