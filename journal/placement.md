# Moving replicas while trading

## The problem
The routers and replicas of a cluster were fixed at `init`. Raft has a standard way to change members, but our
[recovery](majority-recovery.md) of a replica that may have forgotten counts a fixed set of peers, and a restored disk would bring back an old set.

## Options
Only the chosen one was built.

| Option | Why not, or why |
|---|---|
| MicroRaft's own change: a learner, a promotion, a removal | Its source shows that the members are log entries, in force once appended and reverted on a cut, and are kept in snapshots. A recovering replica has no log that it can trust, so it would not know whom to ask. A move passes through four voters, of which MicroRaft commits on two. It also refuses an original member as a learner, so a router could not return. Our store, feeder and snapshots bypass all of that code. |
| Seal the log, and start a new group from it | Every step needs an election, and the new group's first start is a second kind of recovery. |
| Edit the configuration, and restart one at a time | No one decides between two edits, and it costs a cold start on every router. |
| **A move is a new life of a rank, on another router** | Chosen. Recovery already replaces a replica safely, with no leader. The leader stays, and its followers change under it. |

## The design
The placement is one value: the routers, and for each shard its routers by rank, its goal, and the epoch in which those routers last changed.
Shard 0's log decides each version, by compare and set. Routers sync it to a file before they act on it, and pass it on over the presence links, so
one that was away learns it from any other. It is also [decided again](bugs/old-placement-after-restore.md) after a start that may have been a restore. A new shard would be one more item in the list.

The four commands only set goals. Shard 0's leader takes the steps, from reports that routers repeat while a shard moves. So a step needs no memory, and a command no client that stays.

## Why it is safe
A step gives one rank to another router, or adds two ranks. Either way the routers that stay are a majority before and after.

**A move.** The newcomer starts empty, and recovers under the leaver's rank. That is the recovery of a replaced machine, and the argument in
[majority-recovery.md](majority-recovery.md#why-a-majority-is-enough) holds with "rank" for "replica": it has all that the leaver's word helped to decide, and any majority that
counts the leaver afterwards has a member that first tells the counter of the newer generation. So a leaver that never hears of the move can do no harm, and Raft's links need no epoch.

**Two more ranks.** Two of three and three of five need not meet. But a newcomer's recovery needs three working replicas or all four others, so
before the first newcomer votes, all three old replicas count by five, and it has the newest of their logs and has spent its vote in their highest term.
Until then, three of five means all of the old three.
From five to seven the argument fails, so that is refused: see [the review](#an-independent-check).

**Recovery stays within one epoch.** Its service is named for the epoch. Otherwise a disk restored from before the growth could recover from two replicas, as two of three, and lose an entry that it shared
with the two newcomers. A replica that changes epoch closes its recovery links, so the rule of the same processes still holds.

**One step at a time.** A step needs every router that stays to have reported voting in the present epoch. Otherwise two moves could leave two empty newcomers with one old replica.

**A newcomer is empty.** A folder or a witness from an earlier stay would make it look like a replica that has lost nothing, and its archive might hold history that was
vouched away. Both are set aside at a start, and a router that has had the shard since its start is not given it again.

**The archive** is copied before the step, up to what the replicas had synced 100 ms earlier. The recovery waits for the rest, as it always has. **The clock** of a shard follows its routers.

Since then, a newcomer [inherits its vote](bugs/a11-crash-during-a-move.md) where it can, and a step [needs only a majority](bugs/a13-two-dead-routers.md). That removed most of the cost below.

## What it costs
From the step until the newcomer joins, the shard has used its allowance of one lost replica. Letting the newcomer inherit the leaver's folder would close most of that gap for
moves, but not for growth, nor when the leaver is dead. It was not built. The simulator therefore takes a disk during a change only while no other router is joining.

Three routers became six at the desk's peak, on machines of 4 cores with TLS. The traders stayed on the first three. The audits were clean, and no order was refused.

| Shards | Replicas moved | The command took | Longest gap in acknowledgements | In children |
|--:|--:|--:|--:|--:|
| 3, with no change | 0 | | 130 ms | 85 ms |
| 3 | 3 | 7 s | 144 ms | 132 ms |
| 3 | 3 | 5 s | 53 ms | 51 ms |
| 6 | 9 | 12 s | 177 ms | 165 ms |

Each row is one run, and a gap is that of the whole desk, not of one shard. With all six routers, the venues and the load on one machine of 8 cores, which was then full, the gaps were 286 and 452 ms.

## What the seeds found
No seed lost or repeated an order. After these fixes, 3,200 fresh seeds passed, each with changes.

| Seen in | Fault | Fix |
|---|---|---|
| 6 of the first 60 | Shard 0's leader looked for a step only after a report of its own, and had none to make. | Any report makes it look. |
| 5 of 500 | A front heard of a replica that the control loop had skipped, and waited for it in a loop. | It waits on a future. |
| 2 of 2,400 | Faults of the simulated operator: it asked routers that were not added yet twelve times running, and it restarted one after the closing restore, whose archive was then compared with the history given up. | It asks members, and leaves before that restore. |
| 1 of 500 | Two retired routers stopped dialling each other while they shared a shard, so the one that led never saw its turn to hand over. | A retired router is dialled for as long as it has a replica. |

## An independent check
| Found by reading | Shown by | Fix |
|---|---|---|
| From five replicas to seven, the newcomers need only four of the five. If the fifth leads and has not stored the placement yet, it still commits on three, since Raft's links carry no epoch. | A scripted run held up the leader's peer thread, and cut it and two followers from the other four. Both sides led, and a committed entry was lost. | Only three to five is allowed. There the first newcomer needs every old replica. |
| A command that failed over to a router with an older placement took that for the end of the change, and told the operator to stop a router that still had replicas. | A test with a stand-in router | Answers carry the version, and the command passes over older ones. |

Then the manual was followed on real processes, with TLS, three shards and 100 to 200 orders a second, beside the outside client. Each cluster was made by 0.2.0, traded on it, and was upgraded.
All processes shared one overloaded machine of 8 cores, so the runs say nothing of speed.

| Runs | What was done | Orders of the load |
|--:|---|--:|
| 2 | Three routers were added, killing the newcomer, the command and shard 0's leader. A replica was moved, killing the leaver. A dead router was retired, and came back with its old view. Three replicas became five, killing a leader, a newcomer and the command. All were killed and lost their witnesses. Two disks were wiped in turn. | 27,675 and 54,912 |
| 1 | Three were added and the first three retired, killing a leader in each retirement. With the new three down, two retired routers were started on backups from before, and refused orders. The new three came back without witnesses, and one was wiped. | 16,460 |

The audits were clean. The checker found 44 promises held in each run, and two untested (busts, and the venues' expiry). At first it reported answers without a majority, because the script had marked
whole changes as outages. The verdict is for the same records, with only the time marked in which every replica was down.
In the last run, 100 submits made on 0.2.0 were repeated after the retirements, and again after the wipe, and each got its first order. Between those, 60 of 100 did: 40 went to the two
restored routers, whose old file names no router that was running. Their answers were not kept.

A shard paused for 3 to 6 s when one of its old replicas was killed while a newcomer joined, or two of the three at once, until one was back.

Not mended, and found only by reading:
- A router that copied an archive ahead, and never got the replica, keeps that copy. If the shard then gives up history that the copy has, and the folder is not emptied, a later move would bring it back.
- With two of five replicas dead, neither can be retired, since all that stay must be ready. One must first be replaced under its own number.
