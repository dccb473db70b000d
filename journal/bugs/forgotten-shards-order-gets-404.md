# A forgotten shard's live order got 404, and its cursors 400

**Found by** two model-run testers.

**How it showed.** Backups from before an added shard were restored, and the venue was waived. A read or a cancel of an order that still rested there got 404. After any restore that forgot a shard, earlier cursors got 400 for good, so a stream never heard of the loss.

**Cause.** The front judged ids and cursors by the shards that are placed now.

**Fix.** Shard 0, which searches for forgotten shards, answers for an id of a shard that is not placed. So it gets 504 while orders may be unnamed. A cursor may have as many places as [the file allows](../the-file-bounds-the-shards.md). Places of shards that are gone give a stream a gap, and a list or an export 409.

**Cost.** One more read for such an id.

**Tests.** In `AddedShardTest`: `aForgottenShardsOrderIsNotCalledUnknownWhileItsVenueIsWaived` and `aCursorFromAForgottenShardIsToldOfTheLoss`.
