# A held-up resume lifted a later kill

**Found by** model-run testers of the console and of a first pass over all parts.

**How it showed.** A resume waited in a paused router while the operator resumed elsewhere and killed the desk again. The desk then traded. Every other edit was as exposed.

**Cause.** As for [amendments](b1-held-amendment.md), a change had no age.

**Fix.** A revision keeps its [date](../dating-changes.md). Shard 0 refuses a change if a later revision set one of its rows (`DeskRows`). A waiver, a settlement, a vouch, a handover and a placement lapse after 3 s. A resume lifts no quarantine that began after its date.

**Cost.** An edit over 3 s old gets 503. A kill or a revocation has no such limit.

**Test.** `HeldUpRequestsTest` holds up every route that writes, and fails for one that is not classed. `PlacementCallsTest`, `LedgerTest` and `LastWordTest` have the rest.
