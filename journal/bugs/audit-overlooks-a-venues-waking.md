# The audit overlooked the end of a venue's stall

It was a false alarm, and the router was right.

**Found by** the campaign's seed 931354, at `524f0177b`, as `fill-after-expiry`.

**How it showed.** A venue that keeps no expiries was stalled across an order's end, with the cancel unread. It filled the child 848 µs after the stall's recorded end.

**Cause.** The simulator recorded a stall as it began, with its planned length. The stalled thread also needs time to wake, and to finish the task that it was in.

**Fix.** The stall is recorded as it ends, up to the instant from which that thread can run its next task. The audit is unchanged, and nothing is added by guess.

**Cost.** None. The seed has the same fingerprint, and passes.

**Test.** `WorldTest.aPauseTellsExactlyWhenItsThreadRunsAgain`.
