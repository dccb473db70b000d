# A leader with a hung disk and a cut link held its shard for 3.5 s

**Found by** campaign seed 85000925 on 0.6.0: no order was acknowledged for 3,553 ms, and a child filled 2,895 ms after its order's end.

**Cause.** A leader of three commits without its own disk only if it reaches both followers. Cut off from one, it waited 3 s before it began a handover.
That handover waited for the last entries to commit, which they could not, so it timed out. The followers then had to notice the silence.

**A second fault.** With syncs of 2.5 s the limit of 3 s was never reached. The comparison of speeds did not help, because a second in which no sync ended was reported as 0, the best figure.
On real processes the median acknowledgement took 3.6 s, and fills fell from 98% to under half.

**Fix.** [The leader hands over after 250 ms to a majority that has just synced](../slow-leader-disk.md). `SyncTimes` reports an unfinished sync's age.

**Test.** `SlowLeaderDiskTest`. Without the fix, its hung disks stop commits for over 3 s, and the figure for a slow disk is 0.
