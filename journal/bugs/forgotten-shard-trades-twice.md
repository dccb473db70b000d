# A repeat of a forgotten shard's order traded twice

**Found by** a model-run review of the known issues, and then shown on real processes.

**How it showed.** An order for 100 filled on an added shard, and a restore forgot that shard. The venue had no session to spare. The desk opened, the contract was listed again, and the repeat filled another 100.

**Cause.** The search took refused logons as proof that the shard had never been. An unreleased mend let a waiver end the search for good, so the shard's children stayed live.

**Fix.** [The file bounds the shards](../the-file-bounds-the-shards.md). A refusal leaves the venue unchecked, and the search goes on after a waiver. It is repeated only after shard 0's own session has listed, so a venue that is down gets no trial logons, which had also leaked memory.
If a forgotten shard cannot begin again, shard 0 cancels its children and stops the desk.

**Cost.** See the decision.

**Tests.** In `AddedShardTest`: `aVenueWithNoSessionToSpareKeepsTheDeskClosedUntilItHasOne`, `aWaivedVenueIsSearchedOnceItTakesTheLogon` and `aForgottenShardsChildIsCancelledThoughThatShardCannotBeginAgain`.
