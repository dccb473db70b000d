# Storms of moving traders

## The problem

`ten-desks` [collapsed on 32 cores](levelling-off.md#still-open), and orders ended over 30 s late. The audit counts from the acknowledgement, so those orders had been taken, and their traders did not hear of their ends.

With half of the traders and three shards, 14 cores passed the audit. With all 18,000 traders and six shards they collapsed every time. The load was made to record why each trader dialled:

1. A cold router is offered the full rate at once, and its API threads' turns grow to a second or more.
2. It misses a probe, or fails one connection. A floor's thousand traders then all move, and repeat their unanswered orders.
3. The other routers now fail connections too. There were 5,000 to 10,000 moves a second, and four million repeats in a run of 358,390 orders.
4. A repeat is acknowledged on a shared connection, while its trader's stream is down or catching up.

## What the router added

Each of these is fixed. [A later section](#what-the-tests-catch) names their tests.

| Fault | How it showed | The fix |
|---|---|---|
| An API thread read every ready socket, and then gave its tasks 1 ms. Answers, stream messages and keep-alives are tasks. | One router's heap had 354,000 queued closes, and 10,000 batches from its own replicas. Fronts had no leader for 30 s, with no election. | `ApiEventLoop` finishes its queue in each turn. |
| A full port asked for the same connections to be closed every 2 ms. | Those 354,000. | It asks once. |
| It closed connections as silent before their thread had read them, and health checks first of all. | 71,000 closed streams in one run, and none after the fix. | A connection's moment is counted on its own loop, and the longest silent goes first. |
| The FIX port accepted one connection in each turn. | 240,000 connections timed out in one run, and 14,000 after the fix. | Up to 1,000. |
| A front saw a jam only above 600 orders a second, and ten desks send each 556. It learned nothing from timeouts, and one quick repeat hid a jam. | Under 4% were refused, while 90% stayed open. | 300 is enough once answers take 1 s. Only slow repeats and refusals count. |
| A front caught up 32 streams in a round trip, and a replica answered one between other jobs' steps. | By reading: 1,500 streams need 47 round trips. | Up to 512, and up to 32 in a step. |

A router whose last check of readiness was slow now also answers probes from that check. The HTTP places that are kept from traders are at most 1,000, where they were a fifth of all.

The load's traders shared one address, and ran out of ports. With an address for each floor, its threads took three cores in a storm, where they had taken six. Its traders behave as before.

## What the tests catch

Each part of a fix was taken out by itself, and its tests were run. These pass with the fix, and fail without it.

| Taken out | The test that fails | What it saw |
|---|---|---|
| Finishing the queue in each turn | `ApiEventLoopTest` | One read's work was spread over 8 turns. |
| The cure of [the spin](#what-failed) | `ApiEventLoopTest` | 366 polls, where 2 are allowed. |
| Asking once for a close | `PendingConnectionsTest` | 101 tasks ran, where 2 should. |
| Counting a connection's moment on its own loop | `PendingConnectionsTest` | It was closed while its loop was behind. |
| Closing the longest silent first | `PendingConnectionsTest` | The health check was closed. |
| Accepting up to 1,000 in a turn | `RealNetworkTest` | 1 of 100 was accepted. |
| Seeing a jam at 300 orders a second | `ThrottleTest` | Orders waited 4 s, where under 2 s is allowed. |
| Ignoring quick repeats in `Throttle` | `ThrottleTest` | The same. |
| The wider window for catch-ups | `ShardClientTest` | 32 streams moved, where 512 should. |
| Up to 32 tasks in a step | `SlicedTasksTest` | Another job took 10,251 steps, where 1,000 are allowed. |
| Answering probes from a slow check | `LastReadyTest` | The probe waited. |

The test of asking once was lost in `0efb35bc`, which rewrote its class, while this entry went on saying that every fix had one. `de3c8328` wrote it again.

Six more parts had no test at first. They were taken out together, with the probes' thread, and these tests failed.

| Taken out | The test that fails |
|---|---|
| Telling `Throttle` of timeouts and refusals, and which orders are repeats | Three cases of `ShardClientTest` |
| `AdmittingTransport`'s use of `ApiEventLoop` | `ApiEventLoopTest` |
| 512 catch-ups at a time | `ShardClientTest` |
| Fewer catch-ups at a time if their pages are large | `ShardClientTest` |
| Fewer words of a quiet shard for many streams | `ShardClientTest` |
| The bound of 1,000 on the places kept from traders | `ConnectionRoomTest` |
| The probes' thread | `ProbesTest` |

## Measured

These are `ten-desks` with 38 timed seconds on 32 AMD EPYC cores, one run each. Every process could have only 20,000 files open. "Withheld" is the seconds for which the machine's CPUs waited for their host's.

| Commit | Seed, heap | Withheld | Refused | `late-final` | Afterwards |
|---|---|--:|--:|--:|---|
| `30e76636`, before all | 4310, 2 GB | 120 | | Not audited | One load of six had 25,000 open 16 s after the traffic. |
| `0efb35bc`, without the last fix, and with the spin below | 4310, 2 GB | 19 | 190,714 | 10,458 | Drained within 7 s. |
| | 4311, 2 GB | 9 | 151,980 | 4,947 | Drained within 2 s. |
| `f2503d9f` | 4310, 2 GB | 511 | 262,129 | 8,147 | One load had 7,000 open after 17 s. |
| | 4311, 8 GB | 354 | 173,443 | 5,746 | Drained before the traffic ended. |
| `4ddf210a` | 4320, 8 GB | 11 | 108,149 | 1,777 | The storm was over by second 35. |
| The same, with eight cores for each router alone | 4321, 8 GB | 24 | 28,124 | **None** | No order was repeated for a move. |
| The same on shared cores, after a ramp of 45 s | 4322, 8 GB | 20 | 3,942 | **None** | The refusals came with the burst. |

The last three had one, two and no elections. After the ramp, one load's `ioc` orders had a p99 of 130 to 250 ms in each 5 s before the burst. **The aim of none refused and a p99 under 200 ms is missed.**

## Keeping a busy router in use

Two thirds of `ten-desks` on 12 cores storms too. That copy has 12,000 traders, four shards, 20,000 contracts, 4,400 orders and 750,000 updates a second, 15 timed seconds and no burst. A load that counted its reasons showed why traders move.

| Why they moved | The change |
|---|---|
| A probe waited for an API thread's turn. | A connection that begins with two probes moves to `ProbeThread`. Any other request sends it back, with its date. |
| A thread with long turns had only old news of the leaders, so its router said that it was not ready. | The probes' thread has a front of its own. An API thread that is behind has no say, until it has been stuck for 10 s. |
| Logons timed out, since they take several turns. **One failed line moves all of a floor's waiting traders.** | `Intake` begins only a slice of submits in each turn. |
| Slow answers made traders open spare connections, until a mover's stream got 503. | About an eighth of the places are kept for each trader's first two connections. |

The load's traders are unchanged. They could have been taught that a router which sends them reports is alive, but that would have made the test kinder and the router no better.

"Moved" counts the submits that were repeated because their trader moved. Each row is one run, with heaps of 2 GB and 20,000 open files unless it says otherwise.

| Run | Code | Withheld | Moved | Refused | `late-final` |
|---|---|--:|--:|--:|--:|
| The copy, seed 5101 | `dc6359e3`, before | | 444,747 | 88,508 | 337 |
| | All but the slices | | 223,819 | 80,586 | 829 |
| | All four | | 10,124 | 59,321 | **None** |
| 32 cores, 38 s, seed 5110, 8 GB | Before | 72 | Over 150,000 | 94,563 | 5 |
| | `7e025568`, the probes' thread alone | 27 | Under 100 | 21,686 | **None** |
| 32 cores, 38 s, seed 5111 | The same | 5 | Under 300 | 28,704 | **None** |
| 32 cores, all 60 s, seed 5111 | `fcf96b4f`, that and a new rule for jams | 277 | 1,370,469 | 320,176 | 11,104 |
| | `6e3f2202`, all four | 134 | 55,440 | 136,068 | 76 |
| The same, seed 5121 | All four | 13 | 171 | 49,914 | **None** |
| 22 cores, all 60 s, seed 5122 | `a0d50939`, all but the slices | 23 | 3,448,405 | 370,070 | 6,926, and 1 `not-final` |
| | That, with 0.4.0's trap limits of 0 | 6 | 3,330,113 | 362,692 | 9,106, and 2 `not-final` |
| | All four | 3 | 921,217 | 245,367 | 304 |

Two more runs on 32 cores were cut off before their audits: `7e025568` with 3,234 s withheld, and `a0d50939` with 306. The own front and the kept places were not measured apart, and the slices' effect on an ordinary burst was not measured.

Two guesses were wrong. The probes' thread looked like the whole cure after two clean runs on a quiet host. And times to done of 30 to 80 s in clean runs looked like a stalled shard, but the report counts a refused order until the run's end.

## A stream takes a spare's place

In the run with 306 s withheld, all 1,178 failed lines were streams that got 503, most likely for want of a place. The connections that slow answers make traders open may stand idle for 300 s, and keep their places.
`ConnectionRoomTest` stages that: two traders' idle connections fill a router, and a third trader asks for a stream. Without the fix, it gets 503.

Since `4e0d92e9`, a stream of orders that finds no place closes an idle connection of a trader who has more than two. Below the bound, nothing is closed.

- It takes the longest idle of 256 connections, so that a search is short. A request can still cross the close, and its client then sees a broken connection. One whose head has been read is answered first.
- The stream does not wait for the close, since the spare's thread may be a second behind. It borrows a file that no operator is using, which also bounds the closes that are under way.
- Closing idle connections sooner was not tried. It would cost quiet traders a handshake on a router that has room.

**`ten-desks` was not run with this change,** so its effect on a storm is unknown.

## More faults at the door

These were found by logging why each line failed, and each API thread's turns and queue. None of the fixes ends the storm, and they were not measured apart.

| Fault | How it showed | The fix | Its test |
|---|---|---|---|
| A full port closed a newcomer whose first submit was waiting in `Intake`, which left the order in doubt. | Up to 5,052 such repeats in a run, and at most 5 after the fix. | The submit goes to the gate first, which finds it a place or says 503. | `RequestFeedTest`, `PendingConnectionsTest` |
| The submits of traders who had moved on kept their connections, and then took slices. | By reading. | They are dropped at once. | `RequestFeedTest` |
| A router whose calls timed out took itself for cut off, and shut its FIX port. | Two routers were shut for 25 s, and refused 137,056 connections. | The port stays open while shard 0's leader is heard. | `BotSessionTest` |
| A displaced spare with a submit kept its file for up to 5 s after its answer. A stream got no kept place if its trader's repeats came first. | Streams got 503. | The submit begins at once, and its answer closes the connection. Any stream may have a kept place. | `ConnectionRoomTest` |

The copy then ran on ten cores, which is more than it can bear, three at a time on 32 AMD EPYC cores. The later rows are `2b77fdaf`, whose switches choose the design.

| Code | Seed | Moved | Acknowledged | Refused | p99 to an acknowledgement, s | `late-final` | `not-final` |
|---|--:|--:|--:|--:|--:|--:|--:|
| `82c05a04`, before | 5304 | 1,360,240 | 51,268 | 68,620 | 58 | 23,710 | 84 |
| | 5305 | 1,364,575 | 53,416 | 67,656 | 58 | 27,126 | 79 |
| The first three fixes | 5304 | 730,589 | 52,064 | 72,557 | 52 | 12,252 | 26 |
| | 5305 | 1,843,262 | 40,553 | 22,864 | 62 | 27,810 | 1,335 |
| Those, and refusing what has waited 500 ms | 5304 | 991,947 | 29,509 | 100,700 | 51 | 9,460 | 16 |
| **All four fixes** | 5305 | 348,452 | 55,645 | 70,132 | 42 | 2,958 | 12 |

The first run also had one `fill-after-expiry`. Its venues keep no expiries, so a late cancel is the likely cause, but the audit found no excuse and the records were not kept. Twelve more runs had 759 to 1,624 s withheld for each three. Every design collapsed in those, and none was audited in time.
The old code acknowledged 350 to 10,141 of about 132,000 orders there, and the new designs 254 to 4,186. FIX ports still refused connections in all of them.

### Designs that lost

- **A place for every waiting submit** (`4e39e423`) was the first cure for the closed newcomers. Waiting submits then filled the places, and streams got none. On a crowded machine, three runs of the copy on 12 cores had 5,330 to 22,593 `late-final`, where one of the old code had 1.
  Two of them had 11,063 and 5,729 refused streams, against 14.
- **No slices in a flood, and slices three times as large,** were in two of those three runs, and were not committed. Turns grew to 2 s, and neither helped.
- **Refusing what has waited 500 ms,** outside the slices, is in the table. It took the fewest orders, and traders moved as before.
- **Traders who keep their working lines** (`4a86c246`). One failed line moves only its own trader, a router that streams is kept while its probes are late, and a pool opens one connection at a time.
  On 12 cores that cut the moved submits from 87,606 to 35, and the p99 to an acknowledgement from 18.2 s to 2.1, in one run each. It is close to what [the manual asks](../docs/api.md#repeating-under-load).
  But the routers are no better for it, so the load was left harsher than the manual.

## Still open

`ten-desks` passed on 32 quiet cores. It failed its audit if the host withheld time, or on 22 cores. It was not run whole with the last four fixes. Two leads are left:

- **New connections have no slices.** One thread's queue went from none to 3,332 submits within 2 s, and its turns from 74 ms to over a second. In a profile of a storm, its two costliest calls were those that register and close sockets.
  Most failed lines are then connections that time out. Serving old connections first might let the open orders drain.
- **A stream could be refused** if every place was taken and no spare was idle. [That is fixed](bugs/z2-storms-and-backlogs.md).

The load's traders now keep their working lines. The storm itself has no test. It needs turns that grow with the work, and connections that fail because of them. Virtual time charges nothing for work, and the simulator's traders do not use the HTTP and FIX ports. On real processes, the result depends on the machine.

The rehearsal was not extended to the HTTP and FIX ports. The worst storms outlasted the cold start by a minute, so it could only make them rarer.

## What failed

- **The first `ApiEventLoop` spun** for 1 ms in each turn, since Netty's `hasTasks` counts those for the end of the turn. That cost about a core a router, and is in most of the runs on 14 cores.
- **Slices of submits alone** (`2da323df`, reverted until probes had their own thread). An API thread began 32 to 128 submits in a turn, to keep its probes quick. On 14 cores the traders moved all the same, and new connections then took the threads' time.
  About 600 orders a second were acknowledged, and hardly any were refused.
- **Eight API threads and six compilers,** at `8f5b7d77` with seed 4320, had 632 `late-final` and 143,545 refused, with 119 s withheld. That is no clear gain over the run of `4ddf210a` beside it, so it was not kept.
- **Starting Java's flight recorder in a running router** made it compile everything again, and halved its rate.
- **The guess of a follower that falls behind** was wrong. Followers' threads took under a quarter of a core each.
