# Upgrades to 0.5.0 on real processes

`StoredFormatsTest` opens one router's folders under the simulator. We also wanted to see whole clusters upgrade, with children resting at the venues, and with the upgrade killed on its way.

**Method.** Each earlier release ran three routers, two shards and two venues, with a snapshot every 150 entries. It took 300 orders, of which some were amended, cancelled or left resting.
From 0.2.0 on, the venues also busted and repriced fills. The venues kept running throughout.
In one run the routers were then stopped. In another they were killed with six submits in doubt, and the new routers were killed six times: once as the first folder got its new version, and five times within 3 s of an election.

**What was checked.** Every field that the old release showed of each order, and every row of its exports, had to be the same afterwards. Each repeated submit and amendment had to be recognised, and send no child.
Positions had to equal the sum of the orders. The command line of 0.4.0 had to trade, and trade only once under one id. Half of the resting orders were then cancelled and half filled.
After one more kill, the orders were compared again, and `admin reconcile` had to agree with the venues' records.

**Result.** All eight runs passed, for 0.1.0, 0.2.0, 0.3.0 and 0.4.0. They ran once each, just after the `legacy` packages were made.

## Where the readers of old data live

One package for all of them would depend on the ledger and be used by it, and `ArchitectureTest` forbids such cycles. So `core.legacy` lies below the ledger, which passes `MergeBySize` to the corrections as a function.
`router.legacy` lies above a leader's term, and `router.legacy.format` below the codec. A default or a single condition for old data stays in its own class, where a move would hide it from whoever changes that class.
