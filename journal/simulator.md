# The simulator

## Problem
The promises break, if at all, in windows of microseconds: between a commit and a write, halfway through a write, in the
moment after a deposed leader wakes. Real processes meet such a window rarely, and never the same one twice.

## Design
These were chosen by reasoning; only the chosen option was built.

| question | chosen | passed over |
|---|---|---|
| Where is the seam? | Bytes, files and timers (`Host`). Codecs, framing, FIX and the log format all run. | Messages. Faster, but it skips the code that torn writes and split reads break. |
| How does a task stop halfway? | A crash throws an `Error`, and a dead process can do nothing even if it catches it. A pause or sync moves that thread's clock ahead, so the rest of its task is dated later. | A real thread for each simulated one, in lockstep: a context switch for every event. |
| Who judges? | The audit of real runs, from the same files, and a referee for what records cannot show. | A second set of checks inside the simulator, which could drift from the first. |
| Where do unsafe policies live? | In a wrapper around the venue connection. | Switches in the gateway, which would ship in every router. |

The cost of dating a task's rest later: its disk writes land early. A power cut during a slow sync finds the data already
durable. Faults at the step before a sync cover the other outcome.

## What it found
1. **Orders nibbled levels one contract at a time** (seed 125 of the first 200). Where a fee rounds down on one contract,
   only a one-contract child passes the worst-fill rule. The planner took that, and came back: about 480 children for one
   parent. It showed as orders that did not end, because their unknown children outran a limit of 15 queries a second. The
   audit had passed it at the peak. Now a level counts only if all that we want of it is admissible. On `desk-peak`:

   | | children a parent | `missShare` | `fillShare` | `surplusCents` | p99, ms | re-routes/s |
   |---|--:|--:|--:|--:|--:|--:|
   | before | 3.64 | 0.166 | 0.870 | 2.320 | 72.2 | 957 |
   | after | 1.92 | 0.074 | 0.876 | 2.354 | 68.9 | 348 |

2. **Children kept flowing while queries backed up** (the same seed, and 3 more of 1,200). Now none is sent while over a
   second's worth of queries waits. Both fixes went in together, so the table does not separate them.
3. **A deposed leader mistook its successor's child for its own.** Both had given the next id to a different child, and
   the venue told both connections. Nothing that the old leader concluded could commit, so no order was harmed. In seed
   6,365 of 10,000 it raised the metric for a venue that contradicts itself. We moved the count to commit time, which
   treated the symptom: in the next campaign, seed 1,348, it asked about its unwritten child and halted on an invariant.
   The gateway now ignores reports about a child that it has not written. One seed in 10,000 reached this, or none.

Seed numbers name runs of the code as it then was. No seed found an overfill, a repeated child or a divergence.

## Can it fail?
So few findings could mean a blind simulator. We broke the code in one place at a time, and ran seeds 1 to 300.

| break | seeds that failed |
|---|--:|
| An unacknowledged resting child holds no budget | 297 |
| A child is written before its commit | 48 |
| A new leader sends inherited children | 171 |
| "Outcome unknown" counts as a rejection | 106 |
| "Not found" is final before the deadline | 92 |
| The deadline is compared with the answer's time, not its as-of time | 32 |
| "Not found" is final on a `none` venue | 9 |
| Repeated executions count twice | 300 |
| Fee rounding is ignored | 244 |
| Traders are answered before the commit | 29 |
| A replica with a readable disk rejoins without its witness | 4 |
| Orders are evicted before a majority has stored them | 3 |
| Repeats are not looked up in the archive | 139 |
| The log is not synced | 51 |
| A new segment's name is not synced | 13 |
| A venue's kill switch is ignored | 9 |
| **Reads do not confirm leadership** | **0** |
| **An archive read is not checked against later evictions** | **0** |

The last two survived, at 1,000 seeds as well, after we added reads on every router and leaders that wake cut off. The
first also survived 600 seeds in which overdue timers may run after input, as they do in Netty. Our reading, not confirmed:
each has a second defence. A leader steps down on waking before its read is answered, and the ledger itself refuses a
submit whose check is out of date. The campaign is no evidence for those two lines.

## Reaching more branches
The first recorded campaign missed ten branches, and reached overload in 2 seeds of 10,000. Adding kinds to the seeds' faults
would have thinned out the others, so upheavals are drawn on top, from a generator of their own.

A short retention during trading was passed over: a trader who is cut off for longer is promised nothing, so the referee
would have had to excuse repeats. It is lowered after trading instead, once every archive has been checked whole. The cost
is that removal never meets new orders here.

Three of the first 3,600 widened seeds failed. In each, the seed had done something that the manual rules out, and the routers did
what it says. We changed the seeds, not the routers:

| seeds | what the seed did | what happened |
|---|---|---|
| 1,089 and 2,338 | Restored the old machine's backup on its replacement, before any peer knew the new address. That moves a router with its folder, which needs every configuration changed. | One halted when the old machine came back. The other stayed unready. |
| 3,276 | Brought the old machine back with an empty disk, for 14 ms. Of two empty machines, the later keeps the number. | The real replacement was turned away for good. |

None overfilled, repeated a child or diverged. Both mistakes are easy to make, and the unready router needs an operator.
Narrowing the draws was the wrong answer. They are back, and the routers cope: see [majority-recovery.md](majority-recovery.md#two-machines-under-one-number).

Then 10,000 seeds passed, with four branches unreached and overload in 306 seeds. The new check on holdings can fail: with one
holding dropped from each copied page, all 6 of the first 300 seeds that copy holdings failed.

## A draw that emptied seeds
For a while a quarter of all seeds gave every order an `enterBy`. Orders that used to wait out an outage were then refused, and seeds 700094 and
700180 of `slow-venues.yaml`, and 3000520 of `campaign.yaml`, failed as `vacuous`. In the first two, the outage outlasted every order's time to
enter by, so the routers were right to refuse them all. The draw was the fault: it took work away from existing seeds. They have their orders
back, and `CampaignTest` runs 120 more seeds with `enterBy`.

## A bust before its fill
Seed 950089 of `slow-venues.yaml` left an order showing 22 traded where the venues had 20. An operator had settled a child with no fills. The
venue filled it and busted the fill, and the bust arrived first. With nothing to take back it was dropped, and the fill came later without it.
A correction now books the fill that it has overtaken, as it already did for a child that is still open.

## Speed
A campaign seed takes about 0.2 s of one thread. `desk-peak` takes 90 to 125 s on a busy machine, where we had hoped for
well under a minute. In its profile the world's own event queue is about 4%; the rest is the real code, with three
replicas each applying 200,000 book updates a second (22%) and the CBOR codec (22%). Feeding only the leader would be
faster, and would no longer be the real router.

## A wrong guess
A test asserted that `one-venue` earns less surplus than the real router. At the peak it does (2.09 against 2.38). In the
test's five-contract market, on one seed, it did not (1.30 against 1.25). We guessed that the desk drains every venue
either way. It was noise: the real router wins on seven of seeds 1 to 8. The test now asks for 5% more over all eight.
That is a different claim, not a stricter form of the old one: seed 1 still loses (1.25 against 1.40). Over seeds 1 to 40 the real
router wins 35, and the five groups of eight give 7.8%, 11.7%, 9.5%, 7.2% and 10.4%.
