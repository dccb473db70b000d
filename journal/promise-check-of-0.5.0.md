# The promise check of 0.5.0

A model-run checker, who wrote none of the product, listed what the brief and the manual promise. It recorded what clients sent and got while routers failed under load, and checked that record against each promise and the venues' own records.

It found no lost order, overfill, repeated child or wrong figure. Three promises about time broke on saturated cores: leases lapsed late, a few children filled just after their expiry, and a flood's refusals outlasted it.
The check was [repeated after the last fixes](#the-repeat-after-the-last-fixes).

## The promises

The checker of [0.4.0](checks-of-0.4.0.md) covers 90 promises, P1 to P90, and one clause each of eight more. They include [the five main ones](../docs/promises.md), repeats, amendments, streams, FIX, switches and recovery. These are new:

| Number | Promise |
|---|---|
| P201, P202 | A position's size, venues, cash and fees are exactly the fills and corrections up to its `version`. It has all that any client had been told, over FIX too. |
| P203 | In the end, each position equals the venues' records, and the desk's sums equal the traders'. |
| P204, P205 | The profits add up to cash plus size times mark, `averageCost` is a moving average, and a balance is the venue's. |
| P206, P207 | A `reduceOnly` order takes no venue's part past 0. No order takes the desk past its position limit. |
| P208 | A closed contract takes no order, ends its open ones, and shows its true state. |
| P209 | A result turns size into cash, whether a venue or an operator gives it, and can be corrected or taken back. |
| P210 | A contract retires only with nothing open. Its cash goes into `retired`, its name stays taken, and repeats are still recognised. |
| P211, P212 | An adjustment is booked once, and other terms get 409. An undo takes it out once, and its id is then refused. |
| P213 | A statement has the true opening, closing, cash and fees by the time of booking. A past span never changes. |
| P214, P215 | A cancel-all ends or bars what was decided before it, over FIX too. It spares later and unmatched orders, also when repeated. |
| P216 | A cancel by the trader's id ends the order or bars the id. |
| P217 | A lapsed lease cancels its orders within a second, and takes no more. |
| P218, P219 | A lease never lapses early, and no failover costs a renewing bot its lease. |
| P220, P221 | A resumed drop copy misses nothing, over WebSocket and FIX. |
| P222 | A search finds each matching order once, and nothing else. |
| P223 | Exports that follow the cursor have every row once. |
| P224, P225 | The execution report's orders, sizes and fees are true. An auditor changes nothing. |
| P226 | The audit trail has each answered submit, amendment and cancel, or states the gap. |
| P227, P228 | `payForSpeed` is kept, and stays within the limit. Fractions add up exactly, and go only to venues that take them. |
| P229 | The ClOrdID of an accepted cancel or a refused replacement cannot be used again. |
| P230, P231 | Each error has a listed code that fits its status. A dismissed id never makes an order. |
| P232 | After a restore, a newer cursor gets `gap` or 409. |

## The method

Each run has real routers and six simulated venues in a network namespace, with a disk image for each router. There are 24 traders with uneven traffic, at 50 to 150 orders a second. Most plans add 13 bots and an auditor, who use the new features throughout the faults.
The `new-` plans have three shards, two venues with fractions and two with a balance. `new-everything` also has three zones. The checker is outside this repository.

To show that the new checks can fail, a record was falsified in 44 ways, at least one for each promise. Five were missed at first. Two of those showed that the bot never repeated or undid an adjustment, and three had spoiled lines that their check does not judge. After those repairs, each of the 44 has been noticed.

The older checks changed as follows. A reviewer has [judged them from this description](changed-checks-of-0.5.0.md#two-seeds-and-the-promise-checker).

- P59 expects `"none"` for a limit that is not set, as the changelog says.
- A 410 for an order with no `enterBy` must have the code `dismissed`. The check used to assume an `enterBy`.
- P38 took a batch's small copy of a corrected order as proof that it was still open. It now reads `correctionsBefore`.
- A restore takes its routers from the placement. It used to skip any that did not answer within a second.
- Sizes are decimals. There are 48 contracts in place of 30, at the same rates for each, and the two with opposite listings are confirmed first.

P33, on a replayed FIX cancel, had been thought the checker's error. It was left as it was, and never broke.

## The runs

Each run was made once. Those on the release candidates had three cores for all their processes, on a busy machine.

| Plan | Seed | Commit | Orders | Faults | Broke |
|---|--:|---|--:|--:|---|
| `new-crashes` | 951201 | `674533ba` | 12,303 | 12 | |
| `new-network` | 951202 | `674533ba` | 6,024 | 13 | P217 |
| `new-disks` | 951203 | `674533ba` | 9,259 | 7 | P7, the checker's error |
| `new-venues` | 951204 | `674533ba` | 5,789 | 5 | |
| `restore` | 951205 | `674533ba` | 4,427 | 3 | |
| `flood-crashes` | 951206 | `674533ba` | 29,875 | 4 | P19, P81 |
| `new-tangle` | 951207 | `674533ba` | 16,030 | 24 | P226, partly the checker's error |
| `storm` | 951208 | `674533ba` | 10,261 | 11 | |
| `churn` | 951209 | `674533ba` | 10,099 | 11 | |
| `sick-disks` | 951210 | `674533ba` | 21,246 | 6 | P19 |
| `desk-day` | 951211 | `4e0d92e9` | 8,216 | 0 | P19, P217; P34, the checker's error |
| `terms` | 951212 | `4e0d92e9` | 15,413 | 8 | |
| `new-everything` | 951213 | `4e0d92e9` | 14,585 | 17 | |
| `two-of-five` | 951214 | `4e0d92e9` | 9,324 | 4 | P19, P217 |
| `pull` | 951215 | `4e0d92e9` | 1,278 | 1 | |
| `guards` | 951216 | `4e0d92e9` | 62 | 3 | |
| `snapshot` | 951217 | `4e0d92e9` | 1 | 0 | |
| `new-network` | 951218 | `1246236c` | 6,567 | 14 | |
| `new-calm` | 951219 | `1246236c` | 4,416 | 1 | |

Seven trials came first, on two cores at 20 to 40% of the load, while the checks were being built.

| Plan | Seed | Commit | Result |
|---|--:|---|---|
| `new-calm` | 950101 | `6e3f2202` | It did not start, since `up` rightly refused fractions with fees rounded to a cent. |
| `new-calm` | 950102 | `6e3f2202` | P217 and P30 broke on the cold start. P17 broke since the bot did not record its cancels, and P226 since the disks were under the 2 GiB that the trail leaves free. |
| `new-crashes` | 950103 | `6e3f2202` | P42: four streams were silent for 4 s on the cold start. P226 broke as above. P201 and P209 wrongly expected six venues' results at once. |
| `new-network` | 950104 | `100e6dac` | P201 and P209 broke as above, and P226 misread ids with a dot. All held when judged again. |
| `new-disks` | 950105 | `100e6dac` | P207 broke since a bot with no limit strayed into the limited contract. P226 expected terms on lines with no confirmed key. |
| `storm` | 950106 | `100e6dac` | P38 had the error above. P223 compared `byHand`, which changes on earlier rows when their child is settled. |
| `restore` | 950107 | `100e6dac` | P86, P87 and P232 broke since the plan restored only one router of three, so there was no loss to notice. |

## What broke

- **Leases lapse late on a starved leader (P217).** They were up to 8.6 s late, all within 40 s of a cold start, while cancels took up to 2 s. `ServedTime` counts at most 200 ms between two confirmations of the leader, so slow confirmations slow the lease's clock. That is deliberate, but the manual promised a second. One more lease was late after a handover, which restarts its timer as documented.
- **Five children filled 0.2 to 0.5 s after their expiry (P19),** with no router down. Four were on a cold start and one in the flood. Their venues keep no expiries, so only a cancel could stop them, which is [a known limit](../docs/known-issues.md).
- **A flood's refusals lasted 41 s after its end (P81),** until its queued clients left. 0.4.0 did the same on saturated cores. The 290 dismissed ids that were repeated made no order.
- **One cancel whose connection had closed showed no effect after 2 s (P30),** in a trial. Other cancels took as long on that router then, but a second cancel followed, so the record cannot tell late from dropped. It did not recur.

Two breaks were the checker's, and a third partly. For P7 it sent a size with too many decimals. For P34 the order filled before its reduction reached the venue. For P226 the trail lacked 85 refused submits at a router that could not yet confirm keys. It states gaps at such times, which the check ignored. Matched by time, one refused submit still has neither a line nor a stated gap, and the cause was not found.

Some misses were excused, since no router could prevent them: late fills during a fault at a venue with no expiries, orders that needed settling at a `none` venue, a fee raised without notice, and repeats of three forgotten orders that had reached no venue. So was a close that passed 0 by no more than a bust that the router had not yet heard of.

## Sentences of the manual that were untrue

All three are mended.

- `bots.md` said that a lapse is acted on within a second, with no exception for a slow leader.
- `compliance.md` said that each `http` line has `trader`, `keyId` and `terms`. One whose key was not confirmed has none of them.
- `fix.md` linked to the wrong section for what a wrong clock can do.

## What went untested

- No run had the final code, `1d5d72f5`. Since `1246236c`, it changed how a leader's stalls and an adapter's routine reads are counted.
- The older plans `crashes`, `disks`, `network`, `venues` and `tangle` ran only in their `new-` forms, which have fewer ordinary orders, no `none` venue and no TLS. Only `guards` used TLS.
- `five`, `tangle-five`, `growth`, `two-of-five-3`, `big-book`, `mass-expiry` and the three `move-` plans did not run.
- Nothing checked streamed books, the Python client, the console, the new commands, Kalshi, scarce sessions, carried size, retiring by age or `reconcile --book`.
- Nor did anything check a mark's value, a statement's `cost`, its `profit` for an open position, `saving`, `slippage`, what `payForSpeed` gains, or the trail's FIX and batch lines.
- The bots did not run in the flood or the restore, so positions and leases were not checked there.

## The repeat after the last fixes

Another model-run checker, who also wrote none of the product, read the brief and the manual again. The additions above had not been kept, so it wrote them anew on 0.4.0's checker, under the same numbers.
It left out P205 and P229, and the `averageCost` of P204. It added these:

| Number | Promise |
|---|---|
| P233 | A listing that is crossed from its start gets no child until it is confirmed, through failovers too, and then gets some. |
| P234 | With a shard down and a FIX session full of cancels, a live engine keeps its lease, and a silent one loses it on time. Each cancel is answered in the end. |
| P235 | After a known loss whose orders are not all named, no undated or resent submit enters, and a new dated one does. |
| P236 | With too few sessions, each cancel and expiry takes effect within 60 s. |

That closes both gaps that [the review](changed-checks-of-0.5.0.md#two-seeds-and-the-promise-checker) named: P233 tries an unconfirmed listing, and P231 now allows a dismissal only in a plan's flood.
There are 64 contracts, 11 bots and an auditor, beside the 24 traders.

A record was falsified once for each of 27 new promises, and 26 were noticed. That run had no calm spell in which to judge P217. P217, P234 and P235 each failed on true records below.
The checks of P211, P212, P225, P232 and P236 have not been seen to fail.

### The rehearsal

| Plan | Seed | Commit | Cores | Result |
|---|--:|---|--:|---|
| `crashes`, at a fifth of the load | 960101 | `22cc0b5b` | 2 | Held |
| `full-session` | 960102, 960104 | `bc576656` | 2 | **P234 broke** in both: all three live engines lost their leases. |
| `scarce` | 960103 | `bc576656` | 2 | It stopped when its call to a venue's control port failed. That call now waits 20 s, not 3. |
| `scarce`, at 40% of the load | 960105 | `bc576656` | 2 | Cancels ended 4 to 10 s after the recovery from each fault. **P42 broke:** one stream was silent for 4 s. |
| `one-full-session` | 960106 | `bc576656` | 2 | **P234 broke,** for a bystander too. |
| The same with one cancel | 960107 | `bc576656` | 2 | Held |
| `waiver` | 960108 | `bc576656` | 2 | **P235 broke:** all 100 repeats for the waived venue entered. |
| `one-full-session` | 960109 | `bc576656` | 4 | Held |
| `overflow` | 960110 | `bc576656` | 8 | Held. A restore forgot 270,000 orders, the desk was back in 19 s, and 40,500 repeats got 504. |
| `restore` | 960111 | `bc576656` | 4 | Held |
| `disks` | 960112 | `bc576656` | 4 | **P19 broke:** 5 s after the recovery from a power cut of all, a child filled 0.5 s late at a venue with no expiries. |
| `network` | 960113 | `bc576656` | 4 | **P217 broke** for one lease, whose timer a handover had started again, as documented. |
| `waiver` | 960114 | `b504330e` | 2 | Held |
| `full-session` | 960115 | `6b34d0d4` | 2 | The live engines kept their leases. **P234 broke** for the silent ones, whose leases of 10 s lasted 14.5 and 16.9 s. |
| `flood`; `storm` | 960116; 960117 | `6b34d0d4` | 8; 4 | Held |
| `zones`, with no faults | 960118 | `6b34d0d4` | 2 | Held |
| `waiver-shards` | 960119 | `b0222557` | 2 | Held |
| `full-session` | 960120 | `298cbab2` | 2 | **P234 broke:** two of three live engines lost their leases, and the silent ones' lasted 14.4 and 17.0 s. |

**Waiting cancels cost live engines their leases.** Each resent cancel for a shard with no leader was repeated by itself every 250 ms. Tens of thousands of them kept an API thread that was short of CPU from its sockets for up to 13 s. Since `6b34d0d4` they take turns.
That did not end it. In 960120, each engine that lost its lease was on a router that was taking in another's burst of 14,000 or 40,000 messages. In the same seconds, all routers logged their engines out for the lost shard, and shut their FIX ports for 3 s together. The routers did hear those engines, but [the leader threw their renewals away](leases.md#renewals-that-a-busy-router-cannot-date).

**A silent engine's backlog renewed its lease** as it was handled. `2ad2b9ae` mends that for messages that the router has read. Those still in the socket are [a known limit](../docs/known-issues.md), and this plan showed no gain.

P234 had an error of its own in 960104 and 960115. It expected a cancel to take effect after BusinessMessageReject reason 4, and now requires that it does not.

### The final runs

No run lost an order, overfilled one, repeated a child, broke a limit or showed a wrong figure. Each was made once. `dcaa0870` differs from `5929def2` only in how a leader counts renewals.

| Plan | Seed | Commit | Cores | Orders | Faults | Broke |
|---|--:|---|--:|--:|--:|---|
| `waiver` | 961001 | `5929def2` | 2 | 0 | 0 | It stopped in its set-up, when a call to a venue's control port failed. That call now waits 20 s too. |
| `overflow` | 961002 | `5929def2` | 2 | 270,006 | 3 | |
| `waiver-shards` | 961005 | `5929def2` | 2 | 206 | 3 | |
| `crashes` | 961011 | `5929def2` | 4 | 13,701 | 12 | |
| `disks` | 961012 | `5929def2` | 4 | 14,456 | 7 | P71 and P226, the checker's errors |
| `network` | 961021 | `5929def2` | 4 | 14,328 | 14 | |
| `tangle` | 961022 | `5929def2` | 4 | 18,654 | 25 | P58, the checker's error |
| `zones` | 961031 | `5929def2` | 4 | 18,276 | 17 | |
| `full-session` | 961032 | `5929def2` | 4 | 20 | 1 | |
| `restore` | 961013 | `dcaa0870` | 4 | 3,347 | 3 | |
| `venues` | 961014 | `dcaa0870` | 4 | 12,612 | 8 | P19 |
| `scarce` | 961023 | `dcaa0870` | 4 | 5,322 | 4 | |
| `churn` | 961024 | `dcaa0870` | 4 | 7,917 | 11 | P56, the checker's error |
| `flood` | 961033 | `dcaa0870` | 4 | 20,495 | 1 | P81 |
| `storm` | 961034 | `dcaa0870` | 4 | 9,149 | 9 | P30 |
| `full-session` | 961041 | `dcaa0870` | 2 | 20 | 1 | P234 |
| `crashes`, at a fifth of the load | 961042 | `dcaa0870` | 2 | 7,650 | 12 | |

The true breaks were all about time:

- **P19.** On a cold start with no fault, one child filled 0.4 s late at a venue with no expiries.
- **P30.** A cancel whose connection had closed showed no effect after 2 s, on a cold start. The audit trail shows that it was then carried out, so it was late and not dropped.
- **P81.** A flood's refusals lasted 42 s after its end, as before. On eight cores, in the rehearsal, they did not.
- **P234.** The silent engines kept leases of 10 s for 16.9 and 17.8 s. On four cores they took 10.3 and 10.0 s. The live engines kept their leases in both.

We traced the checker's errors by hand, and did not change it for them:

- **P71 and P226.** While one router was killed, a second found the damage that the plan had done to its archive, and halted. So there was no majority, and its trail stated the gap. The checker knew only of its own kills.
- **P58.** A fill broke a replacement's limit, but kept that of the next one, which was in force. The engine had written the later one first, and replayed the earlier one.
- **P56.** A resent order's status came under the ClOrdID of an amendment that had just taken effect. The engine waited for the first ClOrdID.

The excuses were those above. With too few sessions, one excused child filled 26 s after its expiry.
The plans `terms`, `sick-disks`, `desk-day`, `two-of-five`, `pull`, `guards` and `snapshot` were not repeated, nor any that [went untested](#what-went-untested) before.
