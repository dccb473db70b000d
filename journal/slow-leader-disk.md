# Leaving a leader whose disk holds up commits

## The problem
A leader's slow disk is harmless while its followers make a majority without it. With one link cut, [every commit waits for that disk](bugs/hung-leader-with-a-cut-link.md), although two sound and linked routers stand by.
The leader cannot tell this from three cases in which it should stay: the router that it does not hear is dead, that router's disk is slow too, or the whole host is busy.

## Options
Only the last was built. The others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Lower the limit of 3 s to 250 ms | The handover still waits for a commit that cannot come. When it times out, the leader steps down even if nobody can succeed it. |
| Step down if one follower has the entry that the leader's disk lacks | With the third router dead, every election needs the slow disk too, so each one only adds to the wait. Among equally slow disks, some follower is often ahead. |
| Followers say all the time whom they reach, and how quick their disks are | A follower that is cut off writes nothing, so its figure is stale just when it is needed. |
| Ask for a write when it matters | Chosen. It sends nothing while commits flow, and its evidence is at most 100 ms old. |

## The rule
When commits and the leader's own write have both waited five beats, 250 ms, it asks each follower that has the next entry. The follower syncs a write, asks its other peers to do so, and answers once that makes a majority without the leader.
If the answer comes within 100 ms and commits still wait, the leader hands over. It does not wait for its last entries to commit. The successor has them, and commits them as after a crash.

The waits are counted in beats, and the answer's age by the clock. So a busy host lengthens the first and spoils the second, and both keep the leader in place. Safety rests on none of this, since the successor wins an ordinary election.

The lead does not come back, for three reasons. A replica stands only when its log is synced. A handover goes only to a follower that keeps up. And a shard's first choice now waits five minutes before it asks, because on an idle shard a slow disk looks ready.

## Results
In `SlowLeaderDiskTest`, with three or five replicas and syncs of 0.6 s to a minute, the longest gap between commits is under 400 ms. With a hung disk it was over 3 s.
There is no election when all disks are slow, when the third router is dead, hung or cut off from both, or when all routers pause together.

In seed 85000925 the rule hands over, and the audit passes. That proves little: the seed's later faults aim at whoever leads, so they now hit the successor, and leave no majority for 3 s.
A hundred fresh campaign seeds, 97310001 to 97310100, passed.

Real processes ran twice, with syncs of 2.5 s and one link cut. The machine was badly overloaded both times, so the times say little. Both audits were clean, and the load alone caused no election.

| Load average | Median acknowledgement before the fault | The lead | Filled before and during the fault |
|--:|--:|---|--:|
| 128 to 150 | 10 s | Stayed for all 20 s | 38% and 15% |
| 54 to 65 | 2 s | Moved after 1.4 s, counted from the cut, which came 0.3 s before the slow disk | 88% and 92% |

The first run was not traced. Probably no check came back within 100 ms, and the comparison of speeds ignores an overloaded router. So on such a host a slow disk can still keep the lead.

## What went wrong on the way
- The new rule at first took the place of the limit of 3 s whenever commits waited. A leader that hung beside followers with syncs of 150 ms would then have led for ever. Both rules now apply.
- A follower first forgot each check when the next came, 50 ms later. So a third router that needed 55 ms never counted, and the slow leader stayed. The follower now keeps each router's latest answer.
- The age of an unfinished sync was first kept by the log's worker. The simulator runs a worker's task to its end at once, so no test could see it. It is now the count of beats that the log already had.
- A bare age rises and falls, so one of three equally slow disks could look quicker than another. The figure is therefore never below the last sync's time.
