# A long replay of refused replacements holds a cancel back

**Found by** a model-run tester of FIX replays, on real processes with two busy cores.

**How it showed.** An engine replayed 4,000 replacements of one order, all to be refused, and then a cancel of another. The cancel had no answer in 200 s, in two runs of two. With 3,000 it took 54 s, and with 1,200 one second.

**Cause.** A resent replacement is refused only once a tombstone keeps its other copies out, and a trader has 2,500 of them for 3 minutes. Past that the refusals wait. With 1,000 unanswered the session stops reading, so the cancel is never seen.

**Why it stays.** It was found too late for an attempt. Refusing without a tombstone would break the finality of a refusal. Reading on would need the waiting requests bounded some other way, or one tombstone that covers a range of a session's numbers.
The cancel is late and not lost, and HTTP does not wait for that session.

**Test.** `LongReplayTest.andOnceTheyAreUsedUp` is expected to fail. The test before it is the control.

**Since then** [epochs have replaced tombstones](../fix-epochs.md), a replay is read on, and `LongReplayTest` passes unmarked.
