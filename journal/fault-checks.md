# Checking the promises from outside

The simulator and the audit were written with the router, and share its blind spots. So the promises were listed again
from the docs alone, and checked by a separate Python client that shares no code with it. That client is not in this repository.
Its successor is: see [the `outside` module](#the-outside-module).

## Method

Beside `load` at the desk's peak, 12 more traders sent 30 orders a second over HTTP and FIX: YES and NO, with
amendments, cancels, reads and paged lists on random routers. Each submit was repeated up to three times: at once on
another router, about when it left memory, and at the end. Each trader kept a WebSocket and a FIX session, dropped them
every few seconds, and resumed by cursor on a random router. Everything sent and heard was compared with the venues'
records and the export of fills. The load's orders also went through `audit` and a second, independent audit.

To show that the checks can fail, a clean record was spoiled in 30 ways, aimed at 39 checks. Each was caught.

## Separate machines

Three routers on 4-core virtual machines, the six venues on one of 8 cores and the clients on another; AMD EPYC, JDK 17,
TLS everywhere, set up with `init --out`. Traffic went through tunnels that took about a fifth of a router's CPU, so the
times are worse than a real network's. A power cut dropped unsynced writes, and `/dev/shm` was emptied after it. The checks allowed
50 ms between clocks. Each run was made once.

| Run | Commit | Orders acknowledged | The client's checks | Both audits |
|---|---|--:|---|---|
| A: power cuts, two routers killed | 61a8a47, with fault 1 fixed | 127,298 | Fault 2, and nothing else | Clean |
| B: partitions, slow disks, a new machine | Shortly before d382c43, with its fix | 171,957 | Clean | Clean |
| C: as A, with 3 shards and a router cut from the venues | 27ddf81 | 94,966 | Clean | Clean |
| Control: `unsafeNoSync`, power cut of all three | As B | 24,146 | **Failed** | **Failed** |

In the control all three logs came back damaged, the cluster waited for an operator, and 252 of the load's acknowledged orders never ended.

| Fault | Run | Longest wait for any acknowledgement |
|---|---|--:|
| Power cut of the leader; of a follower | A | 457 ms; 277 ms |
| Power cut of all three, for 3 s and 1 s | A; C (3 s) | 13.4 s, 9.7 s; 11.9 s |
| Two killed, and one started 12 s (A) or 7 s (C) later. Meanwhile orders got 503 and no child left. | A; C | 17.4 s; 12.9 s |
| Leader cut from its peers: both ways; unheard; deaf | B | 287 ms; 262 ms; 333 ms |
| Leader cut from one follower; from everything | B | under 150 ms; 272 ms |
| Leader cut from the venues for 10 s | B | 7.4 s, and 10 s without a child: fault 5 |
| Leader's disk at 20 operations a second; all three at 100 | B | under 150 ms; 152 ms |
| The leader's machine destroyed | B | 334 ms |
| The next leader killed while the replacement was still copying finished orders | B | 2.5 s |

The replacement was ready 13 s after it started, with roughly 150,000 orders to copy.

## One machine

A 32-core AMD EPYC virtual machine, JDK 17, overloaded by other work (load average 65 to 87). The times say little.

`chaos.yaml` at d382c43 passed both audits on each of five fresh seeds:

| Seed | Orders | Children | Refused | Longest wait for an acknowledgement |
|--:|--:|--:|--:|--:|
| 7301 | 110,132 | 187,487 | 4,326 | 18.5 s |
| 7302 | 110,033 | 170,318 | 14,893 | 12.5 s |
| 7303 | 109,400 | 167,871 | 15,917 | 17.3 s |
| 7304 | 109,898 | 186,258 | 4,653 | 22.2 s |
| 7305 | 110,546 | 175,997 | 13,903 | 8.8 s |

The outside client also ran at the peak through kills with kept, old and empty disks, pauses, isolation, clock skew and
venue faults. Forty scripted checks drove `up` with a still market, through the control API and `cluster.json` only: the
known races, bad input, lost and damaged disks, resuming a folder, 5 routers, 4 shards and `finality: none`.
After the fixes below, at 49f2561, all forty passed, and so did the peak run: 73,686 acknowledged orders, clean under the client's checks and both audits.

## Faults found

None overfilled an order, sent a child twice or broke a limit. Neither audit could see 2, 3 or 6.

| # | What happened | Cause | Fix |
|--:|---|---|---|
| 1 | After the first power cut of all three, `load` never recovered: 77,000 orders open, and the routers idle. | Every repeated submit opened a TLS connection, and the load's one thread did nothing but handshakes. | A bound on each trader's connections (78c39cd), and `--parts 6` in later runs. The bound was not tried alone. |
| 2 | A restarted router answered 401 to valid keys for a moment. | It judged keys by a half-replayed desk. | It is not ready until its desk has reached the leader's, and answers 503 to an unknown key until then (d382c43). |
| 3 | A stream that broke during its opening missed the orders that ended before it resumed. | Those cursors meant "now", which is later by the time that they are used. | They carry the version from which finished orders are owed (d382c43). |
| 4 | Two routers restarted on empty disks waited for an operator, though the third had everything. | An empty disk counted as a loss even when its witness showed none. | The witness decides, where there is one (ee13204). |
| 5 | A leader cut off from the venues alone kept the lead, and refused orders. | Only peers could depose it. | It hands over (27ddf81). In run C that took 3 s, most of it the FIX sessions' timeout. |
| 6 | Just after a revocation, not every router answered 401 to a list. | Lists were not checked against the leader's keys, as other order calls are. | They are (49f2561). A router that is behind answers 503, which the check now accepts for 2 s; never 200. |

The outside client had a fault too: it traded before its streams had first connected, and then blamed the router for what they missed.

## The repeat at 0cece4b

After the later fixes and speed work, the runs on separate machines, `chaos.yaml` and the simulator were repeated. The forty scripted checks were not.

### Separate machines again

The same set-up, with one shard. Each run was made once.

| Run | Seed | Orders acknowledged | Refused | The client's checks | Both audits |
|---|--:|--:|--:|---|---|
| D: power cuts, two routers killed | 8401 | 145,164 | 7,499 | **One failed**, see below | Clean |
| E: partitions, slow disks, a new machine | 8402 | 197,743 | 124 | Clean | Clean |

| Fault | Run | Longest wait for any acknowledgement |
|---|---|--:|
| Power cut of the leader; of a follower | D | 353 ms; under 150 ms |
| Power cut of all three, for 3 s | D | 12.3 s |
| Two killed, and one started 7 s later | D | 17.4 s |
| Leader cut from its peers: both ways; unheard; deaf | E | 344 ms; 282 ms; 343 ms |
| Leader cut from the venues for 10 s | E | 264 ms, and 2.9 s without a child |
| Leader's disk at 20 operations a second; all three at 100 | E | under 150 ms |
| The leader's machine destroyed | E | 314 ms |

After the power cut of all three, the p99 of acknowledged `ioc` orders was back under 100 ms about 30 s after the cut, as in
run A. The slowest in the run took 27.5 s. The replacement was ready 21 s after it started.

The failed check asks that orders be refused while there is no quorum, and looks for `refused` lines in the load's record.
There were none in those 7 s. The surviving router did refuse: it gave the outside client's submits 739 answers of 503, and
nothing was acknowledged or sent to a venue. But the load repeated each 503 at a dead router, and it counts a refused
connection as "may have been saved", so it never recorded a refusal. In run C the same load did record some.

**The load was wrong, not the router.** The failure was reproduced later on one machine, with 36 traders and two routers
killed for 7 s. The load recorded a refusal for all 170 orders of the middle 3 s. With a pause of 300 ms added on the
survivor it recorded none. A router that is silent for 150 ms becomes suspect until it is next ready, and without a
quorum it never is. With no fit router, the load sent every repeat to the next router by number, which was dead. In run D
the likely pause is 1,200 traders dialling the survivor with TLS; that run's records were not examined again.

The load now prefers a router that answers probes, ready or not, and knows that a request which found no connection saved
nothing. That gave only 50 and 65 refusals of the 170, because a router without a quorum also turns streams and logons
away, and the submits on those lines stayed in doubt. While no router is fit they now go over plain HTTP, and both runs
recorded all 170. `RefusalsTest` keeps the check, with each router as the survivor. The run on separate machines was not repeated.

### `chaos.yaml` again

Each seed had an 8-core virtual machine to itself, for the routers, the venues and the load. Both audits passed all ten runs.
The second figure of each pair is the same seed with fault 7 fixed.

| Seed | Orders | Children | Refused | Never answered for certain | Longest wait for an acknowledgement |
|--:|--:|--:|--:|--:|--:|
| 8411 | 110,105 | 185,230; 187,349 | 7,582; 6,783 | 1,270; 1,150 | 12.9 s; 13.7 s |
| 8412 | 110,029 | 185,878; 184,861 | 6,669; 7,065 | 1,496; 1,366 | 15.2 s; 11.9 s |
| 8413 | 109,718 | 180,863; 178,054 | 8,837; 8,883 | 1,347; 2,629 | 12.7 s; 21.0 s |
| 8414 | 110,580 | 186,163; 189,628 | 7,319; 5,803 | 1,369; 1,376 | 13.2 s; 13.2 s |
| 8415 | 109,792 | 185,868; 180,275 | 7,188; 10,511 | 1,412; 1,383 | 15.0 s; 15.3 s |

Most refusals follow the kill of all three routers, and say that the shard has more new orders than it can take. When the load
stopped, 20 s after that kill, `ioc` orders still took over 10 s. Three runs also shed 2,600 to 3,700 orders in their first
15 s, before any fault, and one of those shed 1,300 more after its leader was paused.

**Fault 7.** In three of the first five runs a router's warm-up failed with "Address already in use". Local clusters took ports
up to 32,767, and these machines dial out from 16,384, so a reconnecting trader could get there first. The same could have
stopped a router of `up` or `run` from restarting. Ports now stay below 16,384, and no warm-up failed in the second five runs.

### The simulator again

`campaign.yaml`, with 8 threads on 8 cores. Both ranges missed the same [four branches](../docs/simulator.md#the-recorded-campaign).

| Seeds | Passed | Time | Orders | Children |
|---|--:|--:|--:|--:|
| 1 to 10,000 | 10,000 | 222 s | 2,476,465 | 4,320,220 |
| 20,001 to 30,000 | 10,000 | 237 s | 2,477,638 | 4,305,203 |

## The `outside` module

A check that cannot be repeated goes stale, so it was written again in Java, without reading the router's source:
36 [promises](../docs/outside-check.md), each with a spoiled record that breaks it.

On separate machines, routers had 4 cores each, and the venues and the clients 8 each, with TLS everywhere. `load` sent the
desk's peak beside the client, and its orders went through `audit`. Venues busted 0.3% of fills, except in the upgrade. The checks allowed 100 ms
between clocks. Traffic went through tunnels and processors varied, so the times are rough. Each run was made once.

| Faults | What was played |
|---|---|
| Local | On `up` with 2 shards and no load: a kill, a pause, an isolation, a fast clock, an empty disk, two killed, and all three rebooted. |
| Three | 3 routers and 3 shards: partitions both ways, unheard and deaf; two routers cut from the venues; a disk at 20 operations a second; a clock 10 minutes fast, then one slow; power cuts with a kept, an old and an empty disk; no quorum for 9 s; a power cut of all for 4 s. |
| Five | 5 routers and 1 shard: one dead for good; the others lost power in turn, one with an old disk and one with an empty one; one more cut off; no quorum for 9 s. |
| Upgrade | 3 routers and 2 shards of ba989ec, upgraded one at a time on their folders, and then two venues. One client traded throughout, and a second, with FIX, afterwards. |

| Faults | Commit | The client's orders | The load's | Promises that broke | `audit` of the load |
|---|---|--:|--:|---|---|
| Local | 42a8b60 | 5,242 | | `ENTER_BY` (8), `FIX_ANSWERS` (9) | |
| Three | 42a8b60 | 8,703 | None: it was given too little time to connect | `FIX_ANSWERS` (9), `NO_FALSE_REFUSAL` (10) | |
| Five | ef6314f | 5,189 | 100,411 | `ENTER_BY` (8) | Clean |
| Three | 9ea6941 | 8,491 | 171,223 | None | **Failed** (11) |
| Upgrade | 9ea6941 | 2,549 and 806 | 50,545 | `NEVER_CROSSED`, before the upgrade only | `desk-crossed`, likewise |
| Local | 122c13e | 5,108 | | None | |
| Three | 122c13e | 8,407 | 171,151 | None | **Failed** (11) |

No run overfilled an order, sent a child twice, broke a limit or lost an acknowledged order. None needed an operator.

| # | What happened | Since |
|--:|---|---|
| 8 | An order's `createdAt` was up to 3.4 ms after its `enterBy`. No 410 was contradicted. | The ledger refuses such a submit (31d2bfa). Not seen [at 4b2032b](#the-repeat-at-4b2032b). |
| 9 | FIX orders that a cut-off router had left Pending New got no answer when they were replayed to healthy routers, until they were rejected as stale up to 127 s later. | At 122c13e, after a513e80, the slowest answer took 41 s, across the power cut of all three. |
| 10 | A cut-off router answered 401 to a key that the majority had just issued. | Not seen at 122c13e, after 4f79ab4. |
| 11 | After the power cut of all three, a few of the load's quiet HTTP traders heard nothing more on their streams, so 44 and 31 orders never ended for them. In the first run the routers were asked, and had no open order. | The likely cause is that the load keeps a half-open WebSocket. The outside client, which asks for heartbeats, missed nothing. The load now pings (39b5900). Not seen at 4b2032b. |

A minority's failure stopped all acknowledgements for 0.75 s at most. The power cut of all three stopped them for 13 to 14 s, and one
shard's for up to 17 s. The upgrade stopped them for 6 s, and `ioc` orders then took up to 24 s for half a minute.

The checker had three faults of its own. It did not know that an `amendId` becomes the order's ClOrdID. In the first two runs it
stopped listening before a Pending New order was stale. And in the upgrade it took `paused` with the reason `trader`, a cancel that
waits for its venue, for an order that was still working. That record was judged again with the corrected check.

## The repeat at 4b2032b

Three, Five and Upgrade were played again on separate machines, with the same set-up and fresh seeds. Each run was made once.

| Faults | Seed | The client's orders: sent, entered | The load's: sent, acknowledged, refused | The 36 promises | `audit` of the load |
|---|--:|--:|--:|---|---|
| Three | 431589 | 8,436, 6,519 | 170,603, 162,466, 5,823 | All held | Clean |
| Five | 629935 | 5,197, 4,055 | 100,954, 96,219, 4,543 | All held | Clean |
| Upgrade, throughout | 734720 | 2,572, 2,186 | 50,795, 45,212, 4,638 | 28 held, 7 untested, and `NEVER_CROSSED` **broke** 519 times | **Failed**: 143 `desk-crossed` |
| Upgrade, afterwards | | 859, 713 | | 35 held, and `BUSTS_BOOKED` untested | |

Every crossing was made by ba989ec, which did not promise otherwise. By the venues' records, the last of the 519 began 5.9 s before
an upgraded router first led, and all had ended by then. None of the 4,214 children that rested later crossed another.

| Fault | Run | Longest wait for an acknowledgement on one shard |
|---|---|--:|
| Any fault of a minority | Three; Five | 0.39 s; 0.51 s |
| No quorum for 9 s | Three; Five | 9.6 s; 9.9 s |
| Power cut of all for 4 s | Three | 14.7 s |
| The second router upgraded, which leaves neither release a majority until it has started | Upgrade | 8.4 s |

The slowest `ioc` order took 44 s to end in Three, 13 s in Five and 38 s in Upgrade. The client's slowest FIX answer took 46 s, in Three.

- **Fault 8 was not seen.** Of 3,479 orders that entered with an `enterBy`, none was created after it. 56 came within 5 ms
  of it, and the closest within 0.16 ms. None of the 934 orders that got a 410 existed. The fault was rare, so three runs are modest evidence.
- **Fault 11 was not seen.** All 162,466 acknowledged orders of Three ended for their traders. The same count on the record of 122c13e finds its 31.
- 2,314, 192 and 945 of the load's submits were neither acknowledged nor refused for certain. The load records no refusal while an
  earlier attempt is in doubt, and nearly all were sent during or after an outage. The audit found no `orphan`.
- After Upgrade's traffic had ended, router 1 twice went silent for a moment with no fault staged. The first time it dropped all its
  feeds and handed its shard over for 10 s. The cause was not found.

These runs do not show:

- That an order is on a majority's disks when it is acknowledged. They show only that none was lost in the power cuts.
- A standing book. The load's resting orders live 20 s at most.
- The documented upgrade, which stops all routers first.
- Settling by hand, corrected prices, the desk's kill switch, a pull, a majority's restored backups, or adding shards and routers.
- Paused routers, a full disk, or that a resting order steps aside for a taker.

## The repeat for 0.3.0

Reads and streams now come from each router's own replica, a standby takes over, and the formats and the archive are new. So the checker gained
five promises: the terms in every copy of an order, `traded` after busts, no fill after expiry, FIX sums, and one story for an ExecID.
A read must now also be as new as any FIX report before it. The first run below was judged by the old 36.

The machines are as before. Their tunnels took up to a fifth of a router's CPU, so the times are rough. Each run was made once.
The audits get the venues' records less the children of orders that the outside client was shown, which would otherwise be orphans to them.

| Faults | What was played, by the load's seconds |
|---|---|
| Three | The same faults and load. The earlier runs' timetable was not kept, so this one was rebuilt from their list of faults. Router 0 is cut from its peers at 18, router 1 unheard at 33 and router 2 deaf at 48, for 8 s each. For 10 s each: routers 0 and 1 cut from the venues at 63, router 2's slow disk at 80, router 0's fast clock at 95, router 1's slow one at 108. Power cuts of 4 s: router 1 at 123 with its disk, and at 143 with a copy from 123; router 2 at 165 with an empty one. Routers 0 and 1 lose power for 9 s at 190, and all for 4 s at 222. The load ends at 255. |
| Ten | 1 shard. Every 20 s from 20, the routers in turn: three power cuts of 4 s, three partitions of 8 s, three power cuts and a partition. Two partitions are from everything, and two from the peers. The leader is paused for 3 s at 220 and for 8 s at 235. All lose power for 4 s at 255. |
| Standing | `standing-book.yaml` with 50,000 orders, of which 41,000 were still open at second 50, when all lost power for 4 s. |
| Handover | `handover.yaml`, with 24,000 to 25,500 of its 30,000 orders still open. The leader gets SIGTERM three times, 20 s apart. |

| Faults | Commit | Seed | The client's orders: sent, entered | The load's: sent, refused in its timed part | Promises | Both audits |
|---|---|--:|--:|--:|---|---|
| Three | d832f9a | 733110 | 8,190, 5,542 | 170,594, 15,452 | All 36 held | Clean |
| Ten | a811d31 | 166729 | 9,914, 7,327 | 201,265, 5,185 | 40 held, 1 untested | Clean |
| Standing | 169feef | 480439 | 4,415, 2,755 | 142,022, 21,771 | 40 held, 1 untested | Clean |
| Handover | 1af4da0 | 64763 | 3,422, 2,650 | 94,849, 0 | 39 held, 2 untested | Clean |
| Three | 80fe366 | 289479 | 8,263, 5,984 | 170,296, 10,487 | All 41 held | Clean |
| Ten | 1ce036e | 446994 | 9,874, 7,455 | 200,952, 3,498 | 40 held, 1 untested | Clean |

Only Three has busts, and Handover has no outage, which leaves those promises untested. The Three run had failed its audit at da669df, with 2,233 `not-final`,
7,769 `late-final` and 30 `correction-missed`, on routers at 97 to 100% of their cores. Its cause was never proven.

"Normal" is that 95% of a second's `ioc` orders end within 500 ms, in that second and each later one until the next fault. It is counted from the fault's start. Gaps are of all shards together.

| Fault | Run | Longest gap in acknowledgements; in children | Until normal | Target |
|---|---|--:|--:|---|
| Ten faults of one router, nine of them the leader's | Ten, a811d31 | 124 ms; 316 ms, and else 173 | 4 s once, and else 2 s at most | 250 ms and 3 s: missed once |
| The same, all ten the leader's | Ten, 1ce036e | 106 ms; 240 ms | 3.2 s once, and else 2.3 s at most | The gap met; the 3 s missed once |
| The leader paused | Ten, a811d31 | 106 ms; 196 ms | At once | |
| | Ten, 1ce036e | 114 ms; 142 ms | 2 s at most | |
| SIGTERM of the leader | Handover | 82 ms; 152 ms | 3 s | 50 ms: missed. None was refused. |
| Any fault of a minority, or two routers cut from the venues | Three, 80fe366 | Under 90 ms; 582 ms | 3 s, and one more bad second after a return | |
| No quorum for 9 s | Three, d832f9a; 80fe366 | 15.9 s; 16.1 s in acknowledgements | 29 s; 26 s | |
| Power cut of all for 4 s | Three, d832f9a | 12.8 s in acknowledgements | Not in the 31 s that were left | 20 s: missed |
| | Ten, a811d31 | 13.8 s; 14.2 s | 23 s | Missed |
| | Three, 80fe366 | 11.2 s; 11.1 s | 19 s | Met |
| | Ten, 1ce036e | 12.9 s; 12.9 s | 25 s | Missed |
| The same beside a standing book | Standing | 17.2 s; 23.3 s | 44 s | 30 s: missed |

Handover and the second Three ran while a router did not touch its heap at the start, which 1ce036e brought back. Standing came before the class archive and the new compiler options.

| # | What happened | Since |
|--:|---|---|
| 12 | A router that started under load dropped its first connections with "Failed to register an accepted channel". | It accepts only once every API thread listens (4fe1a93). Not seen at 80fe366. |
| 13 | A storm of reconnections logged bursts of "Result is already complete" from WebSocket upgrades. | Not seen at 80fe366. |
| 14 | For 8 s after a router returned, 7 to 20% of `ioc` orders on all shards took over 500 ms, with no change of leader. When a shard was handed back to it, that shard was slow for 4 s. Its cold code is the likely cause. | One such second at 80fe366. |
| 15 | An order for 80,424 reached its cap of 504 children, and the alert was logged three times in 23 ms. | Each child that ended lifted the hold for a moment. A leader now alerts once for each cap. |

These runs do not show five routers, an upgrade, or anything in the earlier list but a standing book and paused routers.

## The repeat at 29823c7

Three, Ten and Standing were played again on the same machines, by [the timetables above](#the-repeat-for-030), with fresh seeds.
Every run that was started is listed. Two failed because of the set-up, and each was then played once more, at the later commit.
Handover was not repeated, and Ten was not played at 29823c7.

| Faults | Commit | Seed | The client's orders: sent, entered | The load's: sent, refused in its timed part | Promises | Both audits |
|---|---|--:|--:|--:|---|---|
| Three | 0ff7ed3 | 375745 | 8,301, 5,944 | 170,212, 12,528 | 40 held, and `MAJORITY_TIME` **broke** 230 times | Clean |
| Ten | 0ff7ed3 | 969588 | 9,684, 7,553 | 200,506, 3,374 | 40 held, 1 untested | Clean |
| Standing | 0ff7ed3 | 218080 | 4,400, 3,131 | 50,000, and no timed part | 40 held, 1 untested | **Failed**: 48,951 `not-final` |
| Three | 29823c7 | 966299 | 8,326, 6,114 | 170,739, 12,256 | All 41 held | Clean |
| Standing | 29823c7 | 766834 | 4,388, 3,042 | 141,815, 10,039 | 40 held, 1 untested | Clean |

- **In the first Three, two routers' clocks were wrong.** Measured afterwards, routers 0 and 1 were about 105 and 125 ms ahead of the client, and the
  check allows 100. An order's `createdAt` led its first answer by up to 95 ms through the run, and by up to 108.5 ms while router 0's clock was 10 minutes
  fast, which made router 1's the median. All 230 fell in seconds 90 to 110, and the 10 minutes never showed. The two clocks were set right before Ten.
  They gained up to 2 ms a minute, and all were within 21 ms before the second Three, which was judged with the same 100 ms.
- **In the first Standing, the load never started.** It had 25 s until its `--start-at`, placed its last standing order under a second too late, and quit,
  49 s before the power cut. So nobody cancelled its orders. The run shows the client's promises through a cut beside 46,736 open orders, and nothing about the peak.
  The second gave the load 40 s. Its cut was still at the load's second 50, with 40,542 orders open.

| Fault | Run | Longest gap in acknowledgements; in children | Until normal | Target |
|---|---|--:|--:|---|
| Ten faults of one router, nine of them the leader's | Ten | 154 ms; 246 ms | 2 s at most | 250 ms and 3 s: met |
| The leader paused | Ten | 145 ms; 228 ms | 2.5 s at most | |
| Any fault of a minority, or two routers cut from the venues | Three, 0ff7ed3 | Under 90 ms; 573 ms | 3 s, and five more bad seconds after a return | |
| | Three, 29823c7 | Under 90 ms; 570 ms | 4 s, and three more bad seconds after a return | |
| No quorum for 9 s | Three, 0ff7ed3 | 18.8 s; 21.6 s | 29 s | |
| | Three, 29823c7 | 19.1 s; 20.1 s | 29 s | |
| Power cut of all for 4 s | Three, 0ff7ed3 | 13.5 s; 13.5 s | Not in the 31 s that were left | 20 s: missed |
| | Three, 29823c7 | 13.8 s; 15.0 s | Not in the 31 s that were left | Missed |
| | Ten | 12.7 s; 13.1 s | 22 s | Missed |
| The same beside a standing book | Standing, 29823c7 | 14.1 s, and soon 4.4 s more; 20.3 s | 27 s | 30 s: met |

Both Three runs came back from their two outages more slowly than the one at 80fe366. After the cut of all, each router's machine was at times
under 7% idle. Whether the code or the machines made the difference was not found out.

The client's FIX engine logged "Logon state is not valid for message (MsgType=8)" three times in these runs, and twice at a811d31. No FIX promise broke.
The cause is in the client. When it drops a connection on purpose, QuickFIX/J forgets the Logon and still handles the reports that it had queued.
Two stock QuickFIX/J 2.3.1 engines, with no router, log the same line on such a drop.

## With quoting, expiries at venues and growth

The client now also amends quotes in batches, 150 times each and with old batches repeated, follows a second stream of small updates, records books,
and has an accent in every id. Five more promises judge these, which makes 46. They were written from the docs and `openapi.json`.

Three, Ten and Standing were played by the same timetables, on another five machines of the same sizes, with TLS and at the peak. Clocks were set to within
a few milliseconds before each Three. Every run that was started is listed, and none was repeated.

| Faults | Commit | Seed | The client's orders: sent, entered | The load's refused, in its timed part | Promises | Both audits |
|---|---|--:|--:|--:|---|---|
| Three, with the earlier client | f1c4713b | 67818 | 8,315, 6,325 | 9,086 | All 41 held | Clean |
| Standing | c728f146 | 41871 | No client | 17,134 | | Clean |
| Standing | 414fc3d8 | 41871 | No client | 10,003 | | Clean |
| Three, where three venues reduce and three take expiries | 414fc3d8 | 950180 | 8,418, 6,328 | 9,200 | All 46 held | Clean |
| Ten | 368bc0d3 | 874803 | 10,056, 7,762 | 2,178 | 44 held, 2 untested | Clean |
| Three | 92207b8f | 701847 | 8,316, 6,246 | 9,629 | 45 held, 1 untested | Clean |
| Ten | 92207b8f | 558113 | 9,830, 7,639 | 1,660 | 44 held, 2 untested | Clean |

Ten has no busts, and only the one run had venues that take expiries or reduce. They made 1,051 reductions in it.

| Fault | Run | Longest gap in acknowledgements; in children | Until normal | Target |
|---|---|--:|--:|---|
| Ten faults of one router | Ten, 368bc0d3 | 255 ms; 548 ms, and else 106 and 194 | 5 s once, and else 3 s at most | 250 ms and 3 s: both missed once |
| The same, all ten the leader's | Ten, 92207b8f | 112 ms; 173 ms | 7 s once, and else 1 s at most | The gap met; the 3 s missed once |
| The leader paused | Ten, 368bc0d3 | 193 ms; 243 ms | Not in the 15 s before the next pause, and then at once | |
| | Ten, 92207b8f | 78 ms; 125 ms | At once | |
| Any fault of a minority, or two routers cut from the venues | Three: f1c4713b, 414fc3d8, 92207b8f | Under 75 ms; 558, 626, 632 ms | 4 s at most. At 92207b8f a heal was followed by 12 bad seconds, which ran into the next partition | |
| No quorum for 9 s | The same | 15.8, 16.5, 16.2 s; 17.0, 17.1, 17.4 s | 24, 26, 26 s | |
| Power cut of all for 4 s | The same | 12.0, 12.4, 12.5 s; 13.0, 12.7, 13.1 s | 28, 22, 25 s | 20 s: missed |
| | Ten: 368bc0d3, 92207b8f | 12.0, 12.0 s; 12.5, 12.1 s | 27, 24 s | Missed |
| The same beside a standing book | Standing, c728f146 | 17.2 s; 24.7 s | 44 s | 30 s: missed |
| | Standing, 414fc3d8 | 15.8 s; 22.3 s | 35 s | Missed |

- **Standing has not become slower.** The 27 s above came from other machines. Side by side, the older code took 9 s longer, and had two needless elections.
- **Ten's three slow spells all began when router 2 took the lead.** In the longest, its compiler took 0.7 of a core and its shard 0.6, with 0.8 idle.
  Its machine seemed the slowest. The cause was not proven.
- In the last Three, the slowest acknowledged `ioc` order took 25.5 s to end.

Growth was checked once, on one machine with no load, shortly after 29544481. While the client traded on three shards, three routers were added, and one of the first
was killed and retired. Then five replicas were asked for: one shard got them, and two waited for restarts, as the docs say. Of 3,423 orders 2,680 entered; 45 promises held, and there was no outage to test the last.

| # | What happened | Since |
|--:|---|---|
| 16 | In the new client's first local run `SMALL_UPDATES` broke, on 115 messages. A bust of an order that had ended brought all its fills again on the same connection, though the docs said that those were left out. A program that appended them would book them twice. | `fillsBefore` was right, and the docs now say to go by it. The check allows that one repeat, and no other. |

These runs do not show that a reduced child keeps its place in the queue, only that the venue holds no more than the new size. The client does not flood.

## Samples tried by hand on 0.3.0

Earlier faults were tried again on real processes, on one machine, with two venues and a still market. The driver was a script that shares no code with the tests:
HTTP, raw FIX and WebSocket, and Chromium's WebDriver. Each was run once unless a count is given.

| Sample | Result |
|---|---|
| All routers restart, one stays down, and one is an hour slow | A `gtd` order was withdrawn at its expiry and did not fill. A late submit got 503. A FIX trader logged on and cancelled. An export had 12 of 12 fills. |
| `/C12`, Enter and a buy, straight after signing in or reloading, with delays of up to 200 ms | Of 18 tries, 12 bought C12 and 6 bought nothing. |
| The same while an amendment is sending (4), or from Reference (2) | Nothing was bought; C12 was bought. |
| `until` or `10 s` in a drop-down list | The side and outcome stayed. |
| Amend, log out, fill, log on; the status of a cancel's ClOrdID; a Logout after a lost cancel | One report; cancelled with 30 filled; a ResendRequest, and the order ended. |
| A refused cancel, replayed across the upgrade from 0.1.0 | Refused again. The later order went on. |
| An order amended under 0.1.0 or 0.2.0 fills after the upgrade | Its fill came under the old terms, before the Replaced. Mended, and then right for both. |
| A stream that pings and never reads (3) | Cut off within 50 ms. The router grew by 3 MiB at most. |
| A revoked key at a router that is cut off | 503 for a book and a stream. |
| A venue halts itself | Named in health, metrics, the console and the order's reason. |
| The kill switch, with 30,000 orders on one venue | All had ended in 2.6 s. |
| A child settled by hand outlives retention and a restart of each router, or was settled under 0.1.0 | It alone was cancelled. No loss was declared. |
| A reboot of all with a venue dead | An order that left it out went on. Another waited for `admin waive`. |
| A restore of two shards with a venue away | Every submit got 503. When the venue returned, the loss was found. Nothing traded twice. |
| A second cluster, under the same name and under another; an earlier cluster's child | An alert on both; no new alert; an alert. |
| A kill during the first start (8) | Each started again, with no damage. |
| The release unpacked over 0.1.0, and then the loopback trial as written | `buy` filled, and `admin pull` got the router's answer. |

On three separate machines, folders were copied with no `sync`, the routers were started, and all lost power seconds later. `identity` and `first-desk` were whole and all three
came back ready, while an unsynced control file beside them was gone.

## Two false alarms of the testers' checker

**A list of open orders lacked an order** (four runs). Each order had filled 0.5 to 1.1 s before the list was asked for, and got a bust or a new price after it.
The check takes a final order with no corrections to have been open until its `updatedAt`. A small update leaves out corrections that were sent before,
and counts them in `correctionsBefore`, which the check did not read. So it took the time of the correction for the order's end.
With that field read, one of the four records was judged again, and was clean.

**A FIX order was never answered** (one run). The order got its New, was amended, and was sent again with PossResend, six times in all. Each repeat got an Order Status report within a second.
That report bears the order's latest ClOrdID, as all its reports do, and the check's engine waited for one with the first. It should match by OrderID.
The manual did not say which ClOrdID comes back, and now does.

## Not fixed

- **A bust can be booked short.** Settle a child with no fills. The venue fills e1 for 30 and e2 for 20, and busts both. Deliver the bust of e2,
  then e1, the bust of e1, e2, and an answer without the busts: the order shows 20, and traded 0. e1's report adds only its excess over what is
  booked, 10, so its bust takes back 10. Of 1,400 orderings tried, 45 end wrong; an answer that repeats the busts heals them all.
  Since mended: see [keeping the venue's words](corrections.md#keeping-the-venues-words).
- **Coming back from a total outage at the peak is slow.** 1,800 traders reconnect and repeat their submits against cold
  JVMs. In run A latency was normal about 30 s after the cut. In run C every shard had a leader after 18 s, but `ioc` orders
  still took 20 to 40 s when the load stopped, 40 s after the cut. The routers' warm-up ran for 8 to 10 s of that, beside
  recovery; in `chaos.yaml` it ran for up to 24 s. The shares of the warm-up, TLS and the load itself were not separated.
  At 0cece4b a router ends its warm-up once it leads open orders, and the repeat's recovery was no faster.
  For 0.3.0 it took [19 to 44 s](#the-repeat-for-030), and three runs ended before they had recovered, two of them in [the later repeat](#the-repeat-at-29823c7). Beside a standing book, the new leader gave 1.1 cores to its JIT compilers, 0.8 to the API and 0.4 to its shard.
- A router that was behind honoured a revoked key for books, quotes, a new stream and an operator's lists. Mended at ed19e95;
  `CutOffRouterKeyTest` checks it on real routers.
- Routers sometimes log a stack trace from Netty or Vert.x as connections come and go in a storm. No wrong answer came of it.
- Not tried here: a full disk, and a venue that reports more than a child's size, which no control call can cause.
