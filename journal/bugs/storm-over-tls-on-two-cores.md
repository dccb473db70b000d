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
