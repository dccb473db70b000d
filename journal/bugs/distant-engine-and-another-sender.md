# A distant FIX engine and another sender's cancel-all (open)

**Found by** a model-run tester, with a stock engine behind a steady, even delay. [Bounding the clock by round trips](../fix-clock-by-round-trips.md) caused it.

**How it showed.** With a round trip of 80 ms or more, an order that was sent just after an HTTP cancel-all's 202 was rejected. With 240 ms or more, the engine's mass cancel left an HTTP order that had just been acknowledged, and answered 531 = 0.

**Why no date can mend it.** Take two engines with a round trip of 600 ms. The first has a right clock and 300 ms each way. The second has all 600 ms on its way in, and a clock that is 300 ms ahead. The router gets the same bytes from both at the same times, but the second sent each message 300 ms earlier.

- An order that the first sends 50 ms after a 202 is one that the second sent 250 ms before it. One must enter, and the other must not.
- A mass cancel that the first sends 50 ms after another's order is one that the second sent 250 ms before it. One must end the order, and the other must spare it.

| Option | Result |
|---|---|
| Undo the bounds, believe a clock that may be right, or take the midpoint | The second engine's order trades after a confirmed cancel-all, and its mass cancel silently ends later orders. That was the old bug, and it is worse: today's two outcomes are both reported to the trader. |
| Hold the 202 for the widest doubt of the trader's sessions | It would mend the first case only. Every shard's leader would have to learn each session's doubt from every router, and an engine that is slow to answer would delay its trader's emergency cancel's answer. Not built. |

A distant HTTP client has the same doubt. Its cancel-all takes the late bound, so if it is held up, it reaches that much further into another program's orders.

**What changed.** The reject no longer claims that the order was held up, or that the cancel was later. The manual, the upgrade steps and the known issues give the round trip.

**Tests.** Two in `SlowLinkTest` are expected to fail: `anOrderThatFollowsAConfirmedCancelAllEntersThoughAnswersAreSlow` and `aMassCancelEndsAnotherSendersLatestOrderThoughAnswersAreSlow`.
