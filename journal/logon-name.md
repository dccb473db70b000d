# The name under which a cluster logs on

**Problem.** Every cluster logged on as `CROSSVENUE-<shard>`. An idle second cluster threw the first off its venue 47 times in 13 s, and
nothing but the log said so. A child of an earlier cluster rested on under the kill switch, unnoticed.

| Option | Verdict |
|---|---|
| New clusters log on under their random identity | No two would clash. But a venue assigns its CompIDs, and lists children by session, so a cluster made anew would never see what its predecessor left resting. |
| A key that is read from the file at each start | Unsafe. Under another name the venue answers "not found" for a live child, which frees its size, and a logon no longer ends the old leader's connection. One edited file would be enough. |
| **A key that is stored with the venue's terms** | Chosen. All routers take it from the log, and old data reads as `CROSSVENUE`. A file that disagrees raises an alert. |

The price is that a running cluster cannot change its name. That would be safe only with no child open at that venue on any shard.

Two clusters on the default still clash, so five lost sessions, each within 30 s of the last, raise an alert. So does a live order in
a venue's list whose id is not this cluster's. Such an order is not cancelled: if a test cluster is pointed at the desk's venue by mistake,
it must not cancel the desk's book.
