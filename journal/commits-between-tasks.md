# A busy leader commits between its tasks

## The problem
Every round of every order waits for a commit. Timers in a prototype showed where one went at `desk-peak`, on 12 crowded Xeon cores that kept the leader's thread full.

| From the proposal until | p50, ms | p90 |
|---|--:|--:|
| The entry is sent | 0.07 | 1.0 |
| A follower has synced it, counted from its arrival there | 0.85 | 1.5 |
| The leader learns of its own sync | 2.8 | 6.3 |
| The leader reads a follower's answer | 3.3 | 7.2 |
| The leader begins to apply it | 3.7 | 7.5 |

So disks and links were a quarter of it. The rest was the leader's own turn, which lasted 2.7 ms. It proposed at the end of one turn, began the next before the answer had come, and read the answer in the turn after that.

## Options
| Option | Verdict |
|---|---|
| Direct writes to the log | Not built. In a loop of 700-byte appends, two runs each, they took 128 to 139 µs of CPU against 143 to 187, and about as long. The disk was not the wait. |
| Shorter turns | Not built. Each turn makes an entry, and costs every replica a sync. |
| [A second thread for sockets](second-thread.md) | Deleted. It read the answer sooner, and then queued it behind the same tasks. |
| Followers' syncs answer from their worker | Not built. A follower's turns are short. |
| **Look for the commit between tasks** | Chosen. |

## The design
- `Loop.executeFirst` runs a task as soon as the present one ends. Sending a new entry, hearing of the log's sync, and sending the fronts their answers use it.
- While an entry is uncommitted, the leader reads the sockets of the followers that owe an answer, between tasks and at most every 0.2 ms (`Connection.poll`). Without Linux's epoll it waits for the turn, as before.

We thought that neither made a new order of events possible, and at first the simulator ran neither. [That was not quite true](#reviewed).
A leader still proposes once in a turn, so a busy one batches as much as it did.

## Measured
One unaudited `desk-peak` run switched it on and off every 5 s, on the same crowded cores. The fronts' answers still waited for the turn's end in both. These are the last eight windows, in their order.

| | On | Off | On | Off | On | Off | On | Off |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Proposal to applying, p50 ms | 1.7 | 3.9 | 1.5 | 3.8 | 1.5 | 2.2 | 1.2 | |
| The same, p90 | 4.0 | 8.5 | 3.4 | 8.3 | 3.1 | 4.7 | 2.0 | |
| To done, p50 ms | 34 | 44 | 32 | 42 | 38 | 31 | 30 | 32 |
| Shards' threads, µs an order | 2,301 | 2,224 | 2,343 | 2,251 | 2,298 | 2,483 | 2,463 | 2,451 |

**It about halves a full leader's commit, for no CPU that can be told from the noise.** The host grew quieter during the run, and a leader with short turns has less to gain.

## Reviewed
Somebody who had not written it read it for re-entrancy and ordering, and found no fault. A connection is not polled while it hands bytes over, a polled read cannot start another poll, and polled bytes join the same queue as the loop's own.

But a commit can now pass tasks that were queued before its proposal, which the simulator had never tried. So in a third of a campaign's seeds, and half of `StormTest`'s, one task in five takes 0.1 to 1 ms while others wait.
Those seeds run first tasks first, and poll. `StormTest` and 91 campaign seeds passed.

Two real runs had TLS on every router's links, on a machine so crowded that each router got about one core.

| Run | Faults | Audit |
|---|---|---|
| `failover`, 100 traders and 1,000 orders a second, seed 970003 | Two kills and a pause | Clean, over 60,293 orders and 16,848 children. It refused 50,133. |
| `chaos` as it stands, seed 970002 | All | **Failed:** 2,430 orders were never seen to end, and 45 were seen late. No safety rule was broken, over 16,743 children. |

In `chaos` the traders were seconds behind from the first five seconds, before any fault, and never got their 1,800 TLS sessions up. An order waited 3 s in the load itself (p50). So it shows little about the routers' liveness.
[Later runs](wire-thread.md#timed) of both, on cores of their own and with 100 traders, were clean. `chaos` was not run again with 1,800.
