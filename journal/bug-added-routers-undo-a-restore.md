# Added routers that had missed a restore take the shard from it (open)

**Found by** a model-run tester of restores. Three routers were replaced by three others, and the cluster was later restored from before that. When the added routers booted together on their old disks,
the restored ones gave up their replicas. All 10 orders since the restore were gone, and no operator was asked.

**Cause.** The added routers wait for no retired one, so they elect a leader, which [decides its placement again](bug-old-placement-after-restore.md). That version is the highest, and does not say which history it came from.

**The fix that was tried.** No rule can choose a side, since the routers see the same whether the restore was meant or a mistake. So both must stop, and keep their data.

- A placement carries its last 256 versions. Two are rivals if each has a version that the other passed over, and they differ by a move. A disk that only missed a restore is none.
- A rival's placement and proposals are not taken. A router that hears one stops its replicas until the rival has been silent for five seconds, and its status names the step.
- A [notice](bug-retired-routers-with-an-old-file.md) gets the receiver's placement as an answer, which is compared and never adopted. A leader that is answered with a later one decides its own again, to show that it has gone on.

On real processes both sides then waited, and the restored one came back with its data once the other was stopped. Replication's tests and 54 simulator seeds passed. It was left out because `CampaignTest` then failed, with no time left to trace why.

**Test.** `MoveTest.addedRoutersThatMissedARestoreDoNotTakeTheShardFromIt` is expected to fail.
