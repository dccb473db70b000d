# Upgrades to 0.5.0 on real processes

`StoredFormatsTest` opens one router's folders under the simulator. We also wanted to see whole clusters upgrade, with children resting at the venues, and with the upgrade killed on its way.

**Method.** Each earlier release ran three routers, two shards and two venues, with a snapshot every 150 entries. It took 300 orders, of which some were amended, cancelled or left resting.
From 0.2.0 on, the venues also busted and repriced fills. The venues kept running throughout.
In one run the routers were then stopped. In another they were killed with six submits in doubt, and the new routers were killed six times: once as the first folder got its new version, and five times within 3 s of an election.

**What was checked.** Every field that the old release showed of each order, and every row of its exports, had to be the same afterwards. Each repeated submit and amendment had to be recognised, and send no child.
Positions had to equal the sum of the orders. The command line of 0.4.0 had to trade, and trade only once under one id. Half of the resting orders were then cancelled and half filled.
After one more kill, the orders were compared again, and `admin reconcile` had to agree with the venues' records.

**Result.** All eight runs passed, for 0.1.0, 0.2.0, 0.3.0 and 0.4.0. They ran once each, just after the `legacy` packages were made.

## Before the release

The method was written again as a new script, and run on the release archive of `5929def2`, unpacked outside any checkout. A later change to leases, `60e5d963`, was not part of it.

| From | Stopped | Killed |
|---|---|---|
| 0.4.0, `438e1616` | Versions rose (seed 4721) | Versions rose (4711) |
| 0.3.0, `64a6adec` | Passed (4722) | Versions rose (4712) |
| 0.2.0, `e997dd0` | Versions rose (4723) | Versions rose (4713) |
| 0.1.0, `ba989ec` | Versions rose (4724) | Versions rose (4714) |
| 0.4.0 again, one run at a time | Passed (4731) | Passed (4732) |

**Seven of the first eight runs failed the check that every field stays the same.** They ran two at a time on two cores of a machine whose load was 160. Resting orders had a higher `version` and a later `updatedAt`, and repeated amendments of them were answered with that version.
For 0.1.0 and 0.2.0 every complaint was kept, and there was no other. Of the other three failures, only the first seven complaints and their count were kept, so they do not show that all else held.

The likely cause is that a venue's first answer took over a second, so that the orders were rightly paused and went on. The last two runs watched two orders for that, but no version rose.
One more, from 0.3.0 (4733), therefore stopped the venues until 4 s after the new routers served. Both watched orders went to `paused` with `child-unanswered` and back to `working`, and the run failed with the same 100 complaints as 4713 and 4723. The pause was not observed in the seven runs themselves.

Five trials came first, on the code of `a5bb995a` before it was rebased. Three passed: 0.1.0 and 0.2.0 killed, and 0.3.0 stopped. Two had the script's own errors: it passed on 0.1.0's `--warm-up`, and it counted busted fills in positions.

The archive also ran `up`, most of the tour with the leader's kill, `reconcile` and `demo`, through a symbolic link from another folder. It served the console, and its Python client installed and quoted.

## Where the readers of old data live

One package for all of them would depend on the ledger and be used by it, and `ArchitectureTest` forbids such cycles. So `core.legacy` lies below the ledger, which passes `MergeBySize` to the corrections as a function.
`router.legacy` lies above a leader's term, and `router.legacy.format` below the codec. A default or a single condition for old data stays in its own class, where a move would hide it from whoever changes that class.
