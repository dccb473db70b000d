# Storms of moving traders

## The problem

`ten-desks` [collapsed on 32 cores](levelling-off.md#still-open), and orders ended over 30 s late. The audit counts from the acknowledgement, so those orders had been taken, and their traders did not hear of their ends.

With half of the traders and three shards, 14 cores passed the audit. With all 18,000 traders and six shards they collapsed every time. The load was made to record why each trader dialled:

1. A cold router is offered the full rate at once, and its API threads' turns grow to a second or more.
2. It misses a probe, or fails one connection. A floor's thousand traders then all move, and repeat their unanswered orders.
3. The other routers now fail connections too. There were 5,000 to 10,000 moves a second, and four million repeats in a run of 358,390 orders.
4. A repeat is acknowledged on a shared connection, while its trader's stream is down or catching up.

## What the router added

Each of these is fixed. [A later section](#what-the-tests-catch) says which parts of the fixes have a test, and which have none.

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

**No test in `router` or `api` catches the changes below.** With all of them made at once, those modules' 1,366 tests passed. The other modules' tests were not run.

- `LeaderCalls` stops telling `Throttle` of timeouts and refusals, and reports repeats as new orders. `ThrottleTest` makes those calls itself.
- `AdmittingTransport` goes back to Netty's own loop. `ApiEventLoopTest` builds its loop itself.
- `CATCH_UPS_MAX` goes back to 32. The test takes its expected number from that constant.
- Catch-ups with large pages are no longer sent fewer at a time.
- Every stream hears each word that its shard was quiet, however many streams there are.
- The HTTP places that are kept from traders lose their bound of 1,000.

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

## Still open

A storm still begins when cold routers are offered the full rate at once, on cores that they share with the load and the venues. It ends once their code is compiled, but some orders have ended late by then.
On 14 cores, which is under half of what the scenario needs, it lasted for the whole run. There the routers also reached their limit of open files, and connections timed out.

This bug has no test. A storm needs turns that grow with the work, and probes and connections that fail because of them. Virtual time charges nothing for work and has no cold code, and the simulator's traders do not use the HTTP and FIX ports.
A test there would have to invent those costs, and would then show only its own model. On real processes, the result depends on the machine.

The rehearsal could be extended to the HTTP and FIX ports, since it is their first seconds that set the traders moving.

## What failed

- **The first `ApiEventLoop` spun** for 1 ms in each turn, since Netty's `hasTasks` counts those for the end of the turn. That cost about a core a router, and is in most of the runs on 14 cores.
- **Slices of submits** (`2da323df`, reverted). An API thread began 32 to 128 submits in a turn, to keep its probes quick. On 14 cores the traders moved all the same, and new connections then took the threads' time.
  About 600 orders a second were acknowledged, and hardly any were refused.
- **Eight API threads and six compilers,** at `8f5b7d77` with seed 4320, had 632 `late-final` and 143,545 refused, with 119 s withheld. That is no clear gain over the run of `4ddf210a` beside it, so it was not kept.
- **Starting Java's flight recorder in a running router** made it compile everything again, and halved its rate.
- **The guess of a follower that falls behind** was wrong. Followers' threads took under a quarter of a core each.
