# A leader with a full disk kept a follower out

**Found by** a model-run tester of storage.

**How it showed.** The leader went on committing into its preallocated log, and said that it was ready. It could save no snapshot, so it had none for a follower that returned.

**Cause.** Only the log's worker counted for a replica's health.

**Fix.** A replica whose snapshots or spare segments fail, or take a minute, is not ready and names its disk. It ranks below sound replicas, as one with [a hung archive](hung-archive-keeps-the-lead.md) does, so the lead moves. A plain handover would go round for ever once all disks were full.

**Cost.** If every disk is full, no router is ready, although the leader trades while its log has room.

**Test.** `SickDisksTest`, and `HungDiskTest.aReplicaWhoseSnapshotsHangWhileItsLogWorksIsNotReady`.
