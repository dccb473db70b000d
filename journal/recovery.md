# Recovering a replica that may have forgotten

## The problem
Raft assumes that a disk never goes back. Real ones are restored, replaced and damaged. If an entry is on A and B, and B
comes back old while A is down, then B and C are a majority that has never seen it. An acknowledged order is lost, and
its child ids can be used again.

## Options
| Option | Why not, or why |
|---|---|
| Trust any disk whose checksums hold | An old disk's checksums hold. With this in place, `RecoveryTest` and the 60 seeds of `StormTest` fail. |
| Recover from all peers at every start | Safe, but after two crashes of three, one restart no longer resumes trading. |
| Ask only the peers that can be reached | The one that cannot may hold the only other copy. The same tests fail. |
| Remove the member and add a new one | Needs a working majority, so it is no help after a power cut of all, and someone must first notice the old disk. |
| A witness in memory, and otherwise ask all | Chosen. A process restart is instant, and everything else is suspect. A working majority was [later shown to be enough](majority-recovery.md). |

## What the first design missed
**Asking once is not enough.** B acknowledged an entry and lost its disk. It asks C, which lacks the entry. The leader then
gets it to C, commits on the strength of B's old word, loses its own disk, and answers B with nothing. With five replicas
that is within the budget of two losses, and leaves the entry on a minority. So one round shuts out B's earlier life
everywhere, and a later round collects the logs. Both must be answered by the same processes, or two peers could each
answer while empty and recover from the other in between.

**The old machine may not be dead.** Each recovery therefore takes a generation number, which every peer syncs before it
answers. A second number, the seat, keeps a replaced machine from getting far enough to recover and take the place back.

**Positions do not only rise.** A new leader can cut a follower's log back to an earlier term. So the witness is compared
with the disk by a serial number of writes, and its position is used only to ask whether any log has reached it.

## What the seeds found
No seed lost or changed a committed entry. All of these were failures to make progress, or needless halts.

| Seen in | Fault | Fix |
|---|---|---|
| most of 101 failures in the first 500 | Two replaced routers each knew only the other's old address. | Every handshake carries the known replacements. |
| 10 of 10,000 | An emptied router's configuration named only dead addresses. | It learns addresses from those who dial it. The test also now gives a new machine the current addresses. |
| 2 of 20,000 | A dead process's claim reached a peer late, and outranked its successor's. | Generations start from the wall clock, and a replica is told when it has been outranked. |
| 3 of 30,000 | A recovery was cut short, the disk then matched the witness again, and the replica joined in a generation that it had itself shut out. | The witness is retired before the claim. |
| 2 of 50,000 | A replacement took too low a seat from a peer that had not heard of the last one. | Seats start from the wall clock too. |

Two expectations of the test were wrong, and were changed. An old machine that returns with an empty disk is a
replacement like any other, and the later one wins. A router that cannot create its lock file on a full disk may refuse to start.

With these fixes the code passed 100,000 seeds with 25 faults drawn in each: 200,000 to 249,999 again, and 300,000 to
349,999 for the first time. They held about 1.3 million recoveries, 627,000 elections, 167,000 damaged logs and 19,000 torn tails.

## Would the tests notice?
We removed 20 rules, one at a time. **Ten removals passed every test**, the 60 random seeds included: among them the last
round, the spent vote, the check of generations, and the leader waiting for its own sync. Those races need several faults
within a millisecond. Each now has a scripted test (`RecoveryRoundsTest`, `ImpostorTest`, `DurabilityTest`,
`ReplacementTest`), and all 20 removals fail. Fuzzing each parser with 300,000 damaged inputs found nothing.

## Cost
With real processes, 5,000 entries/s and 10 MB snapshots, on a loaded machine, from launching the JVM until the replica
was caught up and voting: 0.9 to 1.9 s after a kill, and 0.9 to 2.0 s from an empty disk, in ten trials each. A recovery
copies the whole snapshot and log, and not just the missing end, since that is one code path and costs so little.
The witness costs one write to memory for each sync.
