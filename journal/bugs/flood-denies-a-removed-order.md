# A flood told an old FIX replay that its order had never entered

**What happened.** A FIX order filled, and was removed after `retentionDays`. Its engine then replayed the message. A calm shard answers that the order may no longer be kept.
A flooded one [dismissed](../dismissing-repeats.md) it after 5 s, and so said that it had never entered. Nothing traded twice.

**Why.** A dismissal asks only whether the ledger or the archive has the id. It spared a submit with an `enterBy`, but a FIX message has a deadline of its own.

**The fix.** A FIX message that is past that deadline is never dismissed. It was found by reading the code, and `FloodTest.aFloodDoesNotTellAReplayOverFixThatItsRemovedOrderNeverEntered` failed before the fix.

**What remains.** Over HTTP, the repeat of a removed order with no `enterBy` cannot be told from a new order. A calm shard enters it again, as in 0.4.0, and a flooded one may answer 410. That answer speaks only of the new order.
