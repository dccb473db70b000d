# Routing around a sick venue

## The problem

In `sick-venue`, one venue after another loses replies, stalls, turns slow, cuts its message limit and rejects children.
The router noticed only total silence, and a refusal only emptied its token bucket, which then refilled at the configured
rate. On three seeds in the simulator, the p99 to done was 1.1 to 1.8 s, and 1,700 to 2,100 messages were refused.

## What was tried

These are quick trials, with one router, a tenth of the feed and seed 1. With no events, that trial has a
p99 of 53 ms, an `orderFillShare` of 0.9735 and a surplus of 2.376 cents.

| Design | p99, ms | Refused | `orderFillShare` | Surplus, cents |
|---|---|---|---|---|
| Before | 328 | 1,416 | 0.9700 | 2.300 |
| Price the trouble, learn the limit, and avoid a sick venue even if the order then fills nothing | 58 | 28 | 0.9670 | 2.281 |
| **The same, but an order that would fill nothing goes there anyway** | 65 | 17 | 0.9688 | 2.322 |

The second design has the better tail, with a p99.9 of 1.6 s against 3.7 s. We chose the third, because a trader would
rather have a slow fill than be told that there was no liquidity.

On the whole scenario that design had 560, 26 and 220 messages refused on seeds 101 to 103. We had slowed queries only
for a venue that was silent. But an `ordered` venue with long delays holds everything behind one slow message, and still
replies now and then. It read 1,000 queries at once, against a burst of 600. So the router also counts the queries sent
since the newest one that was answered, and slows down at 0.4 s of the limit. With a bound of 0.33 s, seeds 101 and 103 fell
to 25 each; 0.4 s lets a thousand resting children be asked about at once after a logon, at 3,000 messages a second.

These were considered and not built:

| Option | Why not |
|---|---|
| Judge by the measured round trips | They come only with the answers, which is too late. A child is instead counted as late when its time is up. |
| Only a handicap in the split | An order with size to spare takes every offer, whatever its rank. |
| Probe a sick venue with messages of its own | `gtd` and `gtc` children do that for free. Without them, the verdict lapses after a second. |
| A fixed bound on the round trip | It would shun a venue that is merely far away. |

## The result

`./crossvenue sim scenarios/sick-venue.yaml --seed N`, on seeds that were not used for tuning:

| Seeds 201, 202, 203 | Before | After | With no events |
|---|---|---|---|
| p99 to done, ms | 1,805, 1,060, 1,542 | 70, 68, 64 | 52, 52, 52 |
| Messages refused | 1,916, 2,082, 1,715 | 27, 24, 20 | 0, 0, 0 |
| `orderFillShare` | 0.9764, 0.9679, 0.9729 | 0.9739, 0.9673, 0.9726 | 0.9788, 0.9696, 0.9768 |
| `fillShare` | 0.913, 0.890, 0.909 | 0.892, 0.875, 0.901 | 0.911, 0.882, 0.920 |
| Surplus, cents | 2.411, 2.264, 2.401 | 2.354, 2.234, 2.372 | 2.470, 2.313, 2.450 |

One run on real processes, with a tenth of the feed, had 19 messages refused and a p99 of 135 ms. The machine was so busy
that the p99 to an acknowledgement alone was 68 ms.

Avoiding a venue has a price: `fillShare`, which weighs large orders most, and the surplus are 1 to 2% lower than when
orders waited for seconds. The p99.9 is still in seconds, because a child that is at a venue when it stalls must wait for it,
and so must an order that has nowhere else to go.

On seed 101, `desk-peak` gave the same figures as before. `real-limits` had a p99 of 71.9 ms against 69.5, an
`orderFillShare` of 0.9724 against 0.9746, and a surplus of 2.423 cents against 2.416. On seed 1, with the design as it was
before the bound on unread queries, those were 73.9 against 75.5, 0.9741 against 0.9736, and 2.369 against 2.352.
