# A cancel that named a refused replacement was "unknown" in a later session

**Found by** a model-run developer, as what was left of [B6](b6-unknown-order-trades.md).

**How it showed.** A replacement was refused, the engine logged on again, and it cancelled the order by that replacement's ClOrdID. It got OrdStatus 8, and the order lived on.

**Cause.** Only the session's memory knew refused ClOrdIDs.

**Fix.** A replacement's refusal waits until shard 0 has saved its ClOrdID and its order (`RefusedNames`). A name that no order has is looked up there before it is called unknown.
The order's own shard would have been the nearer place, but most refusals are for its rate or its lack of a leader. The session's checkpoint is saved whole each time, and serves only one SenderCompID.

**Costs.** A commit on shard 0 before each such refusal; one API thread's refusals share it. While shard 0 has no leader, a replacement that would be refused is tried again and gets no answer, as was already so
for an engine that keeps its numbers, and a cancel or status request for a ClOrdID that no order has gets reason 4 and not "unknown". Only a trader's last 1,000 names are kept, and 20,000 in all.

A cancel's refusal does not wait for its name to be saved. It must be told even by a router that can save nothing, since it sends the engine elsewhere.

**What a model-run tester of this fix found.** A trader gave a refused ClOrdID to a new order, which was held up, and cancelled it from another session. The old order was cancelled, and the new one traded: the saved name
had spared it its tombstone. Now the tombstone comes first. The old order was [still cancelled](reused-refused-name.md).
And a replacement that got a Reject (3) left no name, even in its own session. It does now, though a Reject does not wait for the save.
Without shard 0, one replacement of an unknown name held up every later request on its Symbol. It now holds up none, and its date keeps it from undoing one.

**What a second tester found.** Each of those had a twin. A name that was refused in the cancel's own session still got no tombstone, so the held order bought 5,000. And a cancel that got a Reject left no name.
Both are mended in the same way. So a cancel that names its order by a refused ClOrdID costs one more commit. [It goes on](cancel-waits-for-a-tombstone.md) if that fails.
Replacements and status requests set none there, since a chain of refused replacements would use up that share.

**Tests.** `RefusedNameTest`, `TombstoneTest.soDoesTheNameOfARefusedReplacement` and `RefusedNamesTest`.

**Since then** a refused name [serves only its own session, until the refusal is read](refused-name-outlives-its-refusal.md). The tests have changed with it, and none is marked.
