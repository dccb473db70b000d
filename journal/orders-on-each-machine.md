# Twice the orders on each machine: where the targets stand

**Most of the targets are missed.** The routers take 0.74 of 0.6.0's CPU for an order on `order-path`, where 0.5 was wanted, and the outbox is still ahead.
This entry has the table, the last changes to the API's threads and the audit trail, and what was left undone. [A later entry](less-compiling-and-rehearsing.md#every-target) has newer runs, and each design's numbers.

## The targets

`80b536da` and 0.6.0 ran on one virtual machine with 32 AMD EPYC cores, with default settings. Each round had up to three clusters side by side, on 12, 12 and 6 cores of their own.
That commit is from before shards got their wire threads, and its collector had a goal of 22 ms for a pause, which has since gone back to 15.
**Each figure is one run,** with 30 timed seconds. `order-path` had three shards, both skews at 0.5, and 45 s of warm-up, of which 35 were a ramp. Seeds were 691101 to 691105, one for each round.
"Withheld" is how long the machine's cores waited for the host's in that round. Every audit that ended was clean.

| Round; withheld, s | Run | p50 / p99 to done, ms | Refused | Routers' µs an order |
|---|---|--:|--:|--:|
| 1; **85** | `order-path` at 3,000: 0.6.0 | 14 / 108 | 0 | 2,387 |
| | Now, with one election | 9.2 / 43 | 0 | 1,777 |
| 2; 12 | At 8,000: now, **not audited** | p99 of 54 to 69 in each 5 s | 0 | 800 |
| | The outbox at 8,000 | 9.0 / 39 | | |
| 3; 6 | At 10,000: now, **not audited** | p99 of 57 to 106 in each 5 s | 0 | 674 |
| | The outbox at 16,000 | 15 / 72 | | |
| 4; **42** | `desk-peak` on 12 cores: 0.6.0 | 28 / 117; 4.0 to a venue | 0 | 6,837 |
| | Now | 22 / 88; 2.4 to a venue | 0 | 6,215 |
| 2 | `desk-peak` from cold on six cores: 0.6.0 | | 5,917 | 5,105 |
| 1 and 4 | Now | 81 / 499 and 66 / 296 | 3,618 and 3,698 | 4,823 and 5,030 |
| 3 | Now, with the quick compiler alone in the routers | 86 / 308 | **0** | 4,392 |
| 5; **64** | `ten-desks` on all 32 cores, 38 timed seconds: now | 50 / 1,500 | 26,327 | 2,305 |

The two runs without an audit were our mistake. Each run was allowed 125 s, and the audit of 450,000 orders had not ended after some 35 s. The audit has one thread, and in a profile no part of it stood out. Rounds 1, 4 and 5 were disturbed, so their times prove little, though each pair shared the disturbance.

| Target | 0.6.0 | Now | Verdict | Designs measured |
|---|--:|--:|---|---|
| `order-path`: twice the rate with a p99 under 50 ms | Missed at 3,000 here, and [at 4,000](cost-of-an-order.md#against-060) | Held at 3,000, and missed at 8,000. An earlier commit held 6,000 in steps of 10 s. | **Not shown** in audited runs of 30 s | |
| Ahead of the outbox | | The outbox held 8,000, and we did not. | **Missed** | [Longer cycles](cycle.md#longer-cycles-tried-again-in-070), at most 7%; [longer turns and one API thread](lean-front.md#turns) |
| Routers' CPU: 0.5 times | 2,387 µs | 1,777, or 0.74 | **Missed** | The same, and [the compiler's options](compiling.md#why-the-optimiser-is-still-busy-after-a-minute), with no gain |
| `desk-peak`: 0.75 times the cores | 4.56 | 4.15, or 0.91 | **Missed** | [No thread for sockets](second-thread.md#deleted-in-070), 5%; one API thread, not measured apart at this load |
| `desk-peak`: no slower to a venue | 4.0 ms | 2.4 | Met | |
| Cold on six cores: none refused | 5,917 | About 3,650 | **Missed** by default | One API thread against two, below; the quick compiler alone, which meets it |
| `ten-desks`: none refused, p99 under 200 ms | Not run | 26,327; 1,500 ms | **Missed** | [A ramp, cores for each router, and eight API threads](storms-of-moves.md#measured), all on earlier code |
| The API's threads: 150 µs | About 450, in `hot-shard`'s rush | [145](lean-front.md#turns) at 8,000 a second, and 262 at 3,000 | Met only at the higher rate | Two threads, 182; one, 145 |
| The trail's thread: 15 µs | About 210, in the same | 23 at 3,000 a second, and 20 in `ten-desks` | **Missed** | [Less hashing](lean-front.md#the-trail), 20 at 8,000; the scans below, not timed at 8,000 |

- **The p99 at 8,000 is worse than at `853b3236`,** which had 48 to 50 ms. Two changes could be the cause, and they were not timed apart. The collector's pauses were now 18 to 26 ms, after their goal went from 15 to 22. And one API thread is busier than two, so its turns are longer.
- **Cold starts are lost to the optimising compiler.** On six cores it still took 0.9 of a core in the timed part, and the rehearsal another 0.4. Nearly all refusals came in the first 15 s.
  Without the optimiser none was refused, but the shards' threads cost half as much again, for good. One run is too little to make that the default for small machines.
- **`ten-desks` also fails only from cold.** Its first load was refused nothing after second 20. Its p99 in each 5 s was then 155 to 313 ms, and 1,531 in the burst.

## One API thread on four cores

A second thread [costs a quarter more for each order](lean-front.md#turns). It was kept because no storm of reconnections had been run without it.
`reconnect-storm.yaml` is one: 6,000 traders lose one router, and then all three. It ran on 12 Xeon cores of a crowded machine, once each, with seed 691001.

| API threads | Refused | p99 to an acknowledgement, s | Longest gap, s | Audit |
|---|--:|--:|--:|---|
| One | 16,266 | 16.9 | 11.5 | Clean |
| Two | 23,126 | 13.7 | 10.4 | Clean |

Both were short of CPU, and neither is clearly better. From cold on six of those cores, one thread refused 27,925 of 38,682 orders and two refused 23,612. Only the first was being profiled, for 10 s.
So `97217f72` gives four cores one thread, and keeps four threads from nine cores up, where storms are larger. `ReconnectionStormTest` holds one thread to a clean audit in a smaller storm.

Giving new connections to one thread until it is busy was not built. Traders connect to a cold router all at once, so it would be busy just then.

## Smaller changes

| Change | Commit | Gain by itself |
|---|---|---|
| The search for keys looks back from a key's length, so it reads little of a FIX report. An entry's sender is looked up once, not four times. No pattern finds a Text. | `f91c7f9c` | In two profiles, the trail's thread went from 0.132 of the API's to 0.104. |
| The plain start of a JSON string is copied whole | `4073f304` | 24 to 40% of that method, in a loop by itself |
| The probes' thread and the control thread no longer rest between turns | `6e855c1e` | Resting was 12% and 22% of those threads, which is 0.6% of the routers. It was not profiled again. |

## Why nothing larger was built

This is a profile of `order-path` at 6,000 a second, on the crowded machine, with one API thread. The routers took 1,127 µs an order, the venues 241 and the load 161.

| Threads | µs | Their largest parts |
|---|--:|---|
| Shards | 520 | See [what an order costs](cost-of-an-order.md). |
| API | 195 | Writing to sockets 26%, of which the kernel is 19. Writing JSON 10%, looking traders up 2%, asking the kernel when a request came 1%. |
| Trail | 25 | FIX reports 38%, HTTP lines 16%, the file 15% |
| The load | 137 | Reading JSON 15%, writing to sockets 14%, sleeping 12% |
| The venues | 200 | Their feeds' threads 19%, matching 14%, writing to sockets 12%, sleeping 10% |

The API is a sixth of the routers, so even a free one would not reach 0.5. An immediate order is already rendered once for its reply and once for its stream, in different states.

| Option | At most | Why not |
|---|--:|---|
| Write replies and frames to the socket without Netty's pipeline | 6% of the API | It would not work under TLS, which every real desk has. |
| A scanner of our own in the load | 15% of the load | Jackson there also checks that the routers send valid JSON. |
| Wake a venue's feed thread once for a batch, not twice | About 7% of the venues, by estimate | It would change the order of events in every simulated seed. |

## Each call

`crossvenue calls` and a loop of the Python client's calls ran once for each version, side by side on six crowded cores each. Times are the range of the calls' medians, in ms.

| Door | 0.6.0: empty | Full | Now: empty | Full |
|---|--:|--:|--:|--:|
| HTTP | 3.0 to 5.2 | 2.5 to 4.9 | 3.2 to 5.3 | 2.6 to 4.9 |
| FIX | 2.7 to 3.3 | 2.2 to 2.3 | 2.4 to 2.7 | 2.2 |
| Command line | 586 to 669 | Cut off | 602 to 694 | Cut off |
| Python | 2.9 to 10.0 | 2.3 to 7.1 | 3.6 to 10.1 | 2.8 to 7.4 |

A full desk had 100,000 resting orders. For Python 30,000 were sent, but the one trader whose orders were counted had only 1,239 and 675 of its 3,000 resting.
We took Python's slower reads for a regression. Against one router on the same cores, both clients spent 1.5 ms of CPU on a book, and 0.6 to 1.1 on an order.
So no call has changed by more than the noise. The command line is still the slowest, and [nothing more was done about its start](command-start.md).

## The shortcuts, tested from outside

A model that had not written `RepeatedHead` sent some 20,000 odd but legal requests to real routers, with and without TLS. They were pipelined, split and chunked, had other spellings of their headers, changed their keys and dates on one connection, and used keys that were revoked meanwhile.
No answer was wrong. Three first submits got a repeat's 200, with the right order. The two that we traced came at an election, when the front repeats its call.
Three runs of about 2,000 requests each were compared with the trail in order of time. Every request with a valid key had its line in the trail, with the right trader, terms, status and order.
The 169 lines that one of them lacked were of wrong keys past 100 a second, and its gaps counted exactly 169.

The console's `AnyOrderTest` once timed out on a busy machine, and its log was lost. Two runs of the class and 40 of the failed case, under load, did not repeat that. Its 63 s point to the first wait, which is for "Live on router 0".
A console moves away for good if its router does not answer a probe, as pausing router 0 showed three times in three. The fixture now reloads the page in that case. That this was the cause is likely, and not proved.
