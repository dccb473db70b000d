# A disk from before a restore brought its history back

**Found by** a model-run tester of the operator's tools. All routers were restored and went on, and one then got back its earlier disk. If that log had the higher term, it won: the shard stopped, and after a
power cut an acknowledged order was 404 everywhere. If only its snapshot was further on, forgotten orders came back on that router.

**Cause.** A restored shard used the same terms and indexes again, and recovery compared logs, snapshots and archives by number alone.

**Fix.**
- Beside a working majority, only their logs count. [The proof](../majority-recovery.md#why-a-majority-is-enough) never needed the replica's own.
- A replica that takes a peer's log takes its snapshot too, even over a later one. The log is written first, so a crash in between leaves a whole folder.
- Terms skip ahead by the clock whenever a log may be old. That covers what the first rule cannot: old disks that return during a power cut of all.
- The archive is [checked against the log](../one-history.md).

**Cost.** Terms are now numbers of eight digits or more. A replica with a later snapshot than its source replays more of the log.

**Tests.** `OldDiskTest`, and `MixedBackupTest.aDiskFromBeforeARestoreBringsNoOrderBack`.
