# A storm over TLS on two cores does not end

**Still open, with no test.** It was found while checking [the probe of a silent machine](../elections-under-load.md#asking-the-machine) on real processes.

The whole lab shared two cores, with TLS, 200 traders, 20,000 book updates and 500 orders a second for 35 s. The leader was paused five times for 450 ms. These are one run each, with seed 55104.

| Code | Open 30 s after the traffic | `late-final` | `not-final` | Elections |
|---|--:|--:|--:|--:|
| 0.4.0 | About 10,000 | 36 | 2,010 | 4 |
| With the probe and `JamDetector` | About 11,000 | 30 | 468 | 5 |
| `8e97da38` | About 9,600 | 131 | 1,450 | 3 |

Only the second run was read. Orders had fallen behind before the first pause. Traders then reconnected and repeated orders until the run ended, and TLS handshakes timed out. After the traffic, about 15 orders a second were acknowledged.
That looks like a [storm of moving traders](../storms-of-moves.md), but the cause is not confirmed. The load was itself up to 5 s late, so it may be the clients that could not keep up.

**Without TLS, the second row's code passed.** It refused about 10,000 orders, had no election, and drained within 5 s. So handshakes are where to look first.

## Routers or traders
That code also ran with TLS and the processes pinned apart, once each. In the runs above, the three routers had got one core between them, and the load 0.57 where it was read.

| The three routers' cores | The load's | Outcome |
|--:|---|---|
| 1.0 | Eleven, shared with the venues. It used 1.0. | The audit passed, and every order had ended 20 s after the traffic. |
| 0.67 | One of its own | 40 `late-final` and 761 `not-final`, with 14,400 open 30 s after the traffic. |

So the traders' want of CPU is what kept the first storm going. That does not clear the routers, since with a third less they failed too.
