# A replacement could not vote until it had every finished order

**Found by** replacing a router beside an archive of 3.9 million orders. The copy took 30 to 34 s, and when the leader died meanwhile, no order was taken for 24 and 27 s. A week's archive would have taken hours.

**Cause.** A recovery ended only once the archive was synced. Raft needs none of that: a vote rests on the log alone. And a follower with a gap in its archive was already a known state, since it follows from fetching a snapshot.

**Fix.** That wait is deleted, with `StateMachine.completeRecovery`. The replica joins once its log is written, and is not ready until it has the finished orders. A gap counts as a sick disk, so the replica is last in line to lead.
If its log is the longest it must win the election, and then hands over at once, where it used to wait 250 ms. It does so [only to a fitter router](lead-spins-between-archives-with-gaps.md).

A repeat still cannot trade again. A leader answers no submit while its archive has a gap, and an order leaves the ledger only once a majority of archives have synced it.
So while the replacement copies and another router is down, finished orders stay in memory.

**What else changed.** After a reboot of all with every archive lost, there is now a leader, which takes cancels. Its refusal of new orders first told the operator to waive a venue, and now names the archive.

**Test.** `FinishedOrdersTest.aReplacementVotesBeforeItHasTheFinishedOrdersAndLeadsOnlyAfterwards`. The survivor leads within 150 ms of the leader's death. Without the fix nobody does.
In one run on real processes with 836,000 orders, the replacement voted 3.8 s after its process began, and was ready at 11.4 s. The leader was killed in between, and no order was taken for 0.6 s.
The copy is still held to 40 MB a second.
