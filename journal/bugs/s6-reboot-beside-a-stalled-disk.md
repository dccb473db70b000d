# A planned reboot left no witness

**Found by** a model-run tester of storage, and another of the operator's tools.

**How it showed.** Beside a router with a stalled disk, or while a move waited for a dead one, a rebooted router could not recover, and the shard stopped.

**Cause.** Any peer with a link counted as able to answer a recovery. A shard with a move in view never left a witness.

**Fix.** A stopping replica asks each peer to sync its log, and counts those that do so within 0.4 s. A move no longer matters. [Planned stops](../planned-stops.md#accidents-that-lost-the-witness) says why that is safe.

**Cost.** A stop for a reboot takes up to 0.4 s longer.

**Test.** `RebootTest.aPeerWhoseDiskHasJustHungCountsAsAway` and `aMoveThatOnlyWaitsDoesNotKeepItFromVotingAgain`.
