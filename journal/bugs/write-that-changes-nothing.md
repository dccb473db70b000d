# A write that changed nothing overtook nothing

**Found by** a model-run developer, while [dating changes](../dating-changes.md).

**How it showed.** An operator sent an edit to a paused router, thought better of it, and uploaded the rows as they stood. The upload got 200, and the edit then landed. Likewise for the placement.

**Cause.** Neither saved anything, so neither left a date. Nor did the matching rows of an upload that changed others.

**Fix.** An upload's first revision holds its matching rows as `Confirmed`, which changes nothing but counts in `LastWord`. That also makes a repeat wait for every shard, so `awaitShards` is gone.
Every command to the placement gets a new version. A held command is checked against each version that its router hears of, where it used to skip those with the same goals.

Saving the matching rows again would have needed no new record. But a repeat of a large upload would then start from its first row, and might never finish on a busy desk.

The other writes were read for the same gap. Every other edit of the desk is saved as a revision even if it sets what is there, an amendment to the same terms is saved too, and a second kill replaces the first with its own date.

**Costs.**
- An upload that changes nothing adds a line to the history. Over five matching rows are only counted. A change to any row of that kind that they may have overtaken is then refused, with 503, or 409 if it states its decision.
- A command to the placement that changes nothing needs shard 0's leader. One that is over 250 ms old can be refused because of a step of a move, as one that was held before its first try already could.

**Tests.** `DeskEditorTest.aRowThatAnUploadLeavesAsItIsOvertakesAnOlderChange` and the one after it, `PlacementCallsTest.aCommandThatChangesNothingOvertakesAnOlderOne`,
`MoveTest.aCommandThatChangesNothingLeavesANewVersion`, and two rows of `HeldUpRequestsTest`.
