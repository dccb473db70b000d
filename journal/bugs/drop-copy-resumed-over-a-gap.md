# A drop copy resumed over a gap in silence

A cursor older than `retentionDays` got the orders that were still kept, and no sign of the others. Each page of a catch-up now says whether orders may be missing before it, and the drop copy passes that on once for each shard (`StreamGapTest`).
Refusing the cursor, as an export does, was rejected: a FIX session's place is kept by the cluster, so its engine could never log on again.

The first fix used the export's test for a cursor from before a restore. That test doubts every version from before an upgrade, so on a folder from 0.4.0 the second page of a whole catch-up was called a gap.
A run on such a folder showed it. The stream now counts only the versions that the shard is known to have skipped.
