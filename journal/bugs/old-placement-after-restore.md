# A router that missed a restore brought back its placement

**Found by** a model-run tester of the recovery fixes. A shard moved after the backups, and all routers but one were restored. When that one started, the shard left the three that had traded since, and the desk stopped.
The vouch that the status then named lost all 10 orders since the restore.

**Cause.** The highest version of the placement wins. A restore raised the term, but not that version, so the history that was given up had the higher one.

**Fix.** A leader of shard 0 whose loss warning is later than its placement decides that placement again, with the clock as its version, before any other entry of its term.
It goes through the log, since a router's file may lag behind a move that has committed. It is done even if every router has answered, since one may get its old disk back later.
A leader with an empty log skipped it, which [was wrong](first-folders-and-an-old-placement.md).

**Cost.** One entry, and one write of `placement` on each router, after a majority has rebooted. The version that `admin placement` shows changes then, and a change to the placement that was held up from before is refused.

A fast clock could still [defeat this](fast-clock-outdates-a-restore.md), which was mended later.

**Tests.** `MoveTest.aDiskThatMissedARestoreDoesNotBringItsPlacementBack`. The simulator now returns old disks in seeds that have moved replicas, which it used to leave out.
Seeds 212 and 276 then failed on the idle archive of a shard that the returning router no longer holds, so that check compares only the archives of replicas.
