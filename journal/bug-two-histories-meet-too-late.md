# Three holes in the stop of two histories

**Found by** a model-run tester of [that fix](bug-added-routers-undo-a-restore.md). In each, three routers had been replaced by three others, and were then restored from before that.

| How it showed | Cause | Fix |
|---|---|---|
| The added routers started, and could trade orders that had been cancelled since the restore. | They led for a moment, to decide the placement that stops both sides. | An added router starts no replica until its first notices are answered or have failed. A leader of shard 0 that is passed over decides that placement, and does nothing else. |
| One restored router started with today's file, and the added routers gave up their shard, with no vouch. | They had traded since, but decided no placement, so they passed for disks that had missed the restore. | A router does not adopt a placement that passes over its own, if that lists neither it nor a majority of one of its shards. No restore asks about such routers. |
| After 260 placement commands, the restored routers gave up their shard again. | Their lineage had forgotten where the two parted. | Lineages that share no version, of which one is full, are rivals if either is passed over. A later placement with fewer routers passes over an earlier one, since no router leaves that list. |

**Cost.** An added router's replicas start up to 2 s later while an earlier router's machine is off, a retired one's too.
Such an unlisted router with a disk from before a restore now waits for an operator to move its folder aside.

**What stays.** By reading only: added routers that were frozen or cut off, and so did not start afresh, can trade until their next notice is answered.
If they decide 256 placements while apart from the restored ones, those pass for routers that were only away, and yield: `MoveTest.soDoesOneBesideAddedRoutersThatHaveForgottenTheirs` is expected to fail.
A version that changes nothing could replace the last in the list, or the first after a restore could be kept for good. Neither was tried.

**Tests.** `MoveTest.addedRoutersThatStartBesideARestoredClusterNeverLead`, `oneRestoredRouterWithTodaysFileTakesNothingFromTheAddedOnes` and `aRestoredClusterThatHasForgottenItsFirstVersionsKeepsItsShard`.
