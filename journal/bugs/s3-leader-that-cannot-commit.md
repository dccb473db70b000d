# A leader that could commit nothing passed for ready

**Found by** a model-run tester of storage.

**How it showed.** One follower was down, and the other's disk stalled. A kill got 504, a pull was refused, and the children rested.

**Cause.** Followers answer heartbeats while their syncs wait, so the leader heard a majority.

**Fix.** A leader whose entries have waited 3 s with no commit says that it lacks a majority, and names the followers that lag, or its own disk. No router is then ready, and each allows a pull. Silencing slow followers would have caused elections, which need disks too.
On real processes the pull then still failed, since the leader took its session back at once. Such a leader now logs on nowhere, and steps down when it hears of a pull.

**Cost.** An idle shard notices only once something is proposed, such as the kill.

**Test.** `HungDiskTest`, and `SickDisksTest`, which has each disk full, failing and hung in each role.
