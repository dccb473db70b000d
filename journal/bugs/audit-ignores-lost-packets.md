# The audit blamed the router for lost packets

**Partly fixed: the audit still fails some runs with packet loss.** The router was right in every case that was traced.

The scenario has 200 contracts, 200 orders a second, and `{atSec: 1.4, do: slowLinks, target: leader, loss: 0.05}`. Its other keys are `warmupSec: 8`, `durationSec: 16`, `traders: 200`, `market: {updatesPerSec: 3000, movesPerSec: 7, rivalTakesPerSec: 50}` and `orders.gtdLifeMs: [500, 1000]`.
A lost packet holds up its connection for 200 ms, and the simulator recorded none of them. The price check allows a feed only its own lag and 100 ms.

## Prices that had not arrived

At `c3c9a6ec`, seed 2 had four violations of `price-passed-over`. A connection delivers in order, so nothing that was sent after a lost packet can arrive before it. Times are in seconds.

| Venue | The feed was held | The better price appeared | The last dearer child left |
|---|---|--:|--:|
| elm | 12.926 to 13.126 | 12.951 | 13.111 |
| birch, for two orders | 13.644 to 13.844 | 13.661 | 13.835, in the one that was traced |
| alder | 14.107 to 14.307 | 14.151 | 14.306 |

The simulator now writes a `feedHeld` line for each packet that a venue's feed to a shard's leader loses. If one is awaited at an order's submit, the price must have stood from before that packet was sent. The order is still judged, and so are older prices, other venues and other shards.
Recording `slowLinks` as a fault was not chosen, since that would excuse whole seconds.

The same seed had four violations of `fill-after-expiry`. Those children had left in time, and waited behind lost packets on their way to the venue. Each such wait is now a `heldUp` line, as a cut link is.
Seed 2 passes with the same fingerprint. `PriceCheckTest` has two cases that pass and four that must still be caught, and `FaultRecordTest` has one.

## Still open

Of seeds 1 to 8 at that commit, two still fail. In both, the leader committed nothing for a while. Lost packets between routers would do that, but they were not traced, and the audit has no excuse for them.

- **Seed 7, `price-passed-over`.** The router saw 902 at 0.257 on elm, and explained it as `claimed`. An older order's child for all 902 had been planned at 11.998. It was still waiting for its commit when its last time of entry passed, and was never sent, so no venue's record shows the claim. The manual says that an order does not wait for claimed size.
- **Seed 5, `fill-after-expiry` by 71 ms.** No order was acknowledged and no child left from 11.117 to 11.327, and the cancel reached elm at 11.327. The manual allows that fill while a shard is slow, on a venue that keeps no expiries.

An excuse for these should cover only the time in which a leader could reach no majority.

After `5636339d`, seed 2 plays differently, and fails `price-passed-over` once. The router saw 450 at 0.45 on alder, and explained its wait as `venue-busy`. Lost packets held its orders to alder from 11.980 to 12.343. The share waited 6 ms, and then went to another venue at 0.45.
The audit allows such a wait only where a venue reads messages and ignores them, and this venue received none.

Campaigns draw no loss, so none of this changes their verdicts.
