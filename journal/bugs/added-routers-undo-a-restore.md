# Added routers that had missed a restore took the shard from it

**Found by** a model-run tester of restores. Three routers were replaced by three others, and the cluster was later restored from before that. When the added routers booted together on their old disks,
the restored ones gave up their replicas. All 10 orders since the restore were gone, and no operator was asked.

**Cause.** The added routers wait for no retired one, so they elected a leader, which [decided its placement again](old-placement-after-restore.md). That version was the highest, and did not say which history it came from.

**Fix.** A placement carries its versions, at first [only the last 256](long-lineage-forgets-a-restore.md). Two are rivals if each has a version that the other passed over, and they differ by a move. A disk that only missed a restore is none, since its line ended before the other began.
A rival's placement and proposals are not taken. A router that hears one stops its replicas until the rival has been silent for five seconds, and its status names the step.
A [notice](retired-routers-with-an-old-file.md) now gets the receiver's placement as an answer, which is compared and never adopted, so both sides stop.
Routers whose placement the answer passes over stop every shard but shard 0, whose leader first decides its placement again. Routers that were only stopped, or cut off, thereby show that they have gone on too.

**What failed.** The first version stopped nothing where the added routers lacked shard 0, so another shard kept two leaders. It was also held back by a simulator seed, which had met [another bug](newcomers-lose-their-giver.md).

**Options.** No rule can choose: the routers see the same whether the restore was meant or a mistake. Comparing a version with the other side's last move needs no new field, but misses a side that has since moved or renewed again.

**Cost.** Retired routers that went on by mistake now stop the real cluster when they meet it, until an operator stops them. So does one disk of the side that was given up, if it had gone on.
While stopped, cancels get 503, and only a pull reaches the venues. A placement grows by up to 2 KB.

**What stays.** Until the sides meet they are two clusters. A tester found [three holes](two-histories-meet-too-late.md) in this fix.
Routers that have decided no placement since a restore still yield to it if its placement lists them, and rename their replicas. An operator has then vouched without them.

**Tests.** `TwoHistoriesTest.historiesThatHaveBothGoneOnWaitForAnOperatorToStopOne`, `soDoTheyIfTheAddedRoutersWereOnlyStopped`, `addedRoutersWithoutShard0StopWhenTheyHearOfARestore`, `oneAddedRouterThatMissedARestoreStopsNothing` and `LineageTest`.
The first replaces a test which held that the added routers go on beside the restored ones.
