# A storm over TLS on two cores does not end

**Still open.** One cause [has been fixed](z2-storms-and-backlogs.md) since these runs. The storm was found while checking [the probe of a silent machine](../elections-under-load.md#asking-the-machine) on real processes.

The whole lab shared two cores, with TLS, 200 traders, 20,000 book updates and 500 orders a second for 35 s. The leader was paused five times for 450 ms. These are one run each, with seed 55104.

| Code | Open 30 s after the traffic | `late-final` | `not-final` | Elections |
|---|--:|--:|--:|--:|
| 0.4.0 | About 10,000 | 36 | 2,010 | 4 |
| With the probe and `JamDetector` | About 11,000 | 30 | 468 | 5 |
| `8e97da38` | About 9,600 | 131 | 1,450 | 3 |

Only the second run was read. Orders had fallen behind before the first pause. Traders then reconnected and repeated orders until the run ended, and TLS handshakes timed out. After the traffic, about 15 orders a second were acknowledged.
That looks like a [storm of moving traders](../storms-of-moves.md). The load was itself up to 5 s late.

**Without TLS, the second row's code passed.** It refused about 10,000 orders, had no election, and drained within 5 s. So handshakes are where to look first.

## Routers or traders
That code also ran with TLS and the processes pinned apart, once each. In the runs above, the three routers had got one core between them, and the load 0.57 where it was read.

| The three routers' cores | The load's | Outcome |
|--:|---|---|
| 1.0 | Eleven, shared with the venues. It used 1.0. | The audit passed, and every order had ended 20 s after the traffic. |
| 0.67 | One of its own | 40 `late-final` and 761 `not-final`, with 14,400 open 30 s after the traffic. |

So the traders' want of CPU is what kept the first storm going. That does not clear the routers, since with a third less they failed too.

## What keeps it going

Three more runs at `51909726`, on two shared cores, all failed, with 351, 3 and 4 `late-final`, and 4,923, 466 and 199 `not-final`. In the third, the load counted its HTTP connections and the tasks of their handshakes.

| Seconds | Dialled | Handshakes done | Timed out | Tasks for open connections | Tasks for closed ones | A task's mean wait, s |
|---|--:|--:|--:|--:|--:|--:|
| 0 to 10 | 529 | 317 | 0 | 640 | 1 | 1.1 |
| 10 to 20 | 2,408 | 314 | 0 | 1,466 | 13 | 2.9 |
| 20 to 30 | 3,323 | 57 | 670 | 1,562 | 578 | 5.2 |
| 30 to 40 | 3,080 | 0 | 1,486 | 18 | 1,488 | 13.2 |
| 40 to 50 | 2,731 | 0 | 1,616 | 0 | 1,283 | 18.4 |
| 50 to 60 | 3,114 | 0 | 1,566 | 0 | 2,601 | 26.9 |

**The load's own queue of handshakes collapses.** `HttpSockets` gives all traders' arithmetic to Java's common pool, which has one thread on two cores. That thread got under a fifth of a core in the second run.
It takes the oldest task first, even if its connection has closed. Once the wait passes a handshake's 10 s, all of its work is for closed connections. No HTTP trader can then open a stream, and each failure makes another dial.

The overload itself comes first. Nearly every order was open 5 s into each run, when no handshake had timed out.

## What failed

In one more run, the load skipped the tasks of closed connections. It then finished at least 273 handshakes in every 10 s, and about 3,600 orders were open 30 s after the traffic, where the three runs above had 6,500 to 11,900.
But hundreds of handshakes still timed out, and the audit found 502 `late-final` and 1,076 `not-final`. So that is no cure, and the load was left as it is. Taking the newest task first, as the routers do, was not tried.

With [traders who keep their working lines](../storms-of-moves.md#designs-that-lost), dials fell from 16,941 to 3,880 and `not-final` from 135 to 10, but `late-final` only from 827 to 818, in one run each.
A trader queued a repeat every 6 s, even if its earlier attempts had not left the client.

## The routers' part

A thread answered one hello in each turn, however long its turns were, so an overloaded router let hardly anyone in. It now answers one more for each 10 ms of the last turn, up to 32, as `TlsTest` checks.
That is no cure either. One run before it had 424 `late-final` and 158 `not-final`, and one with it and [three other fixes](../storms-of-moves.md#more-faults-at-the-door) had 93 and 388. The load was itself 4 to 6 s late in them.

## Why the storm itself has no test

The storm needs work to outrun the CPU. Virtual time charges nothing for work, and on real processes the result depends on the machine. The failed run with 0.67 cores was not traced.
