# Retired routers with an old file started a second cluster

**Found by** a model-run tester of the recovery fixes. Three routers were replaced by three others, and later restored with their cluster file from before that. They elected a leader while the real cluster ran.

**Cause.** Nothing that they had named the added routers. Those did not dial retired routers, and would have been refused as unknown.

**Fix.** An added router sends its placement, five times a second, to each earlier router that has not linked to it. Any router takes such a notice from its own cluster, stores the placement if it is newer, and so gives up its replicas for good.
A recovery whose log may be old listens for a second before it goes on.

**Options.** Ordinary presence links to retired routers would have been less code. But a second cluster that has once run has the later placement, and the real one would have adopted it and set its own data aside. So the answer to a notice is never adopted.
Holding the recovery for an operator, with nothing stored, would have lasted only until the next power cut.

**Cost.** A start with no witness takes up to a second longer, a cluster's first one too. Retired routers' addresses are dialled for ever.

**What stays, and why.** If no added router can reach them in that second, the restored routers see exactly what they would after a rightful restore of the whole cluster, which must go on with no operator.
The venues then show the loss, so they start with the kill switch on and refuse the repeats of orders that they lack.
A second model-run developer checked this. Their disks, files and peers are also those of a cluster that never grew and only lost power. A mark of the retirement would have to outlast a restore of the whole machine.

**The venue can hold that mark.** Logons now carry a password from each venue's `passwordFile`, and retiring a router includes changing it. Restored routers have the old one, so no venue lists its children to them, and they take no order.
They still elect a leader, which is what the marked tests show. The password is read at a router's start, like its certificates: reading it at each logon would save a restart, but would put a file's read on a shard's thread.
`ChangedPasswordTest` has the restore, and a change of password under trading.

Once the sides meet, [both stop](added-routers-undo-a-restore.md) and keep their data. That was tried on real processes, with three shards and the added routers frozen while the restored ones traded.
The added side was then kept. It had its six orders and started with the kill switch on. Each side answered the other's repeats with 504, and nothing traded twice.

The notices cannot end, since a backup can be restored at any time. Fewer of them would lengthen every start with no witness, which waits for five.

**Tests.** `TwoHistoriesTest.retiredRoutersRestoredWithAFileFromBeforeTheGrowthStartNoSecondCluster` and `historiesThatHaveBothGoneOnWaitForAnOperatorToStopOne`, since the notice [could lose orders](added-routers-undo-a-restore.md). `norDoTheyWhileTheAddedRoutersAreDown` is expected to fail.

The extra second moved `HungDiskTest`'s slow write to the start of a segment, which syncs twice. The virtual disk then hung for two minutes where the test assumed one, so the test now waits out both.
