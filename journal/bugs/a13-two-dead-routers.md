# Two dead routers of five could not be retired, and an added router waited for a dead one

**Found by** model-run testers of a first pass and of a record under faults.

**Cause.** A step waited for every replica that stays, and the second dead one was among them. And `add-router` planned to move a live replica of a shard that had a dead one, which no safe step can do with three.

**Fix.** A step waits for a majority that stays and votes in the present epoch, which is what a newcomer's recovery needs, and for the last step's newcomers.
Safety never rested on that wait: each step is the replacement of one rank's machine.
`add-router` gives no replica to a router that is down. Where a move would wait for such a router, it takes that router's replica instead.

**Passed over.** Moving a live replica of three while another is dead, on the strength of [inheritance](a11-crash-during-a-move.md). A restart of the leaver would then leave one voter, and need a vouch.
So `move-replica` still waits in that case, and says for whom.

**The staged case** had begun to stop with an `IndexError`. It looks for an indented `peer:` in the file that `crossvenue up` writes, whose keys came from `Map.of`, in another order at each run. They are now sorted. The case is unchanged.

**Cost.** A router that is down for a moment during `add-router` ends with fewer replicas than its share. `move-replica` gives them back.

**Tests.** `CrashInAMoveTest.twoDeadRoutersOfFiveCanBeRetired`, `PlacementTest.ofFiveReplicasAStepWaitsForThreeThatStay…` and `PlacementTest.addingRoutersWaitsForNoneThatIsDown`.
