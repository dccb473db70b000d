# Three holes in the stop of two histories

**Found by** a model-run tester of [that fix](added-routers-undo-a-restore.md). In each, three routers had been replaced by three others, and were then restored from before that.

| How it showed | Cause | Fix |
|---|---|---|
| The added routers started, and could trade orders that had been cancelled since the restore. | They led for a moment, to decide the placement that stops both sides. | An added router starts no replica until its first notices are answered or have failed. A leader of shard 0 that is passed over decides that placement, and does nothing else. |
| One restored router started with today's file, and the added routers gave up their shard, with no vouch. | They had traded since, but decided no placement, so they passed for disks that had missed the restore. | A router does not adopt a placement that passes over its own, if that lists neither it nor a majority of one of its shards. No restore asks about such routers. |
| After 260 placement commands, the restored routers gave up their shard again. | Their lineage had forgotten where the two parted. | Lineages that share no version, of which one is full, are rivals if either is passed over. A later placement with fewer routers passes over an earlier one, since no router leaves that list. |

**Cost.** An added router's replicas start up to 2 s later while an earlier router's machine is off, a retired one's too.
Such an unlisted router with a disk from before a restore now waits for an operator to move its folder aside.

**What stays, and why.** Added routers that were frozen or cut off, and so did not start afresh, can trade until their next notice is answered, which takes up to 200 ms.
They must trade while retired routers are silent, since those are normally off. So to them a restore is unknown until an answer arrives, and asking before each entry would not help: an answer can always be late.
That is [the second cluster](retired-routers-with-an-old-file.md), seen from the other side. For a freeze, this argument [proved wrong](frozen-added-routers-go-on.md).

**Not a bug.** With only one added router up, the restored ones lead. That router cannot trade, and it keeps its folder. Both sides stop when the others return, and either can then be kept whole:
`TwoHistoriesTest.oneAddedRouterThatWentOnKeepsItsHistoryUntilTheOthersAreBack`. Stopping sooner would let any one old disk stop a cluster that was rightly restored.

The third fix was [replaced](long-lineage-forgets-a-restore.md).

**Tests.** `TwoHistoriesTest.addedRoutersThatStartBesideARestoredClusterNeverLead`, `oneRestoredRouterWithTodaysFileTakesNothingFromTheAddedOnes` and `aRestoredClusterThatHasDecidedManyPlacementsKeepsItsShard`.
