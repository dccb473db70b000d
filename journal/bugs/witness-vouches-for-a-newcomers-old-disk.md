# A newcomer's witness vouched for an old disk

**Found by** campaign seed 55200016 at `dc6359e3`, once [the bug in front of it](restore-commits-a-lost-placement.md) was fixed.

**How it showed.** A shard grew to five replicas, was restored from before that, and grew again. One newcomer then got back its disk from before the restore, and joined with no recovery.
It had applied 852 entries of the history that was given up, where its leader had 809. In the scripted test, the referee reports a committed entry as lost.

**Cause.** A witness vouched for any intact folder of its generation whose serial was as high as its own. A newcomer inherits its generation and counts its batches afresh, so an older folder can match both.
No restore is needed: a shard that leaves a router and comes back has the same generation too, so a backup from its first stay passed as current.

**Fix.** The folder must also have reached the witness's term. If it is in that very term, it must have every entry of that term which the witness names. Every release's witnesses hold both, so no format changes.

| Other option | Why not |
|---|---|
| Give each newcomer a generation of its own | A claim needs answers from a working majority, which inheriting is there to avoid. |
| Compare the ends of the logs alone | A new leader may rightly shorten a log, and a crash can come before the witness notes that. |
| Compare the log with the witness's commit index | Built first. It misses entries that were acknowledged and not yet known to be committed. |

**What stays.** After a restore this rests on the term, which [skips ahead by the clocks](../one-history.md).

**Tests.** `NewcomerTest.aNewcomersWitnessDoesNotVouchForItsDiskFromBeforeARestore` and `norForItsDiskFromWhenItLastHadTheShard`. Both fail without the fix.
