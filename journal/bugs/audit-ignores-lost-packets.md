# The audit blamed the router for lost packets

**Fixed for every run that was seen to fail.** The router was right in each.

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

The same seed had four violations of `fill-after-expiry`. Those children had left in time, and waited behind lost packets on their way to the venue. Each such wait is now an `ordersHeld` line, for that shard and venue.
Seed 2 passes with the same fingerprint. `PriceCheckTest` has two cases that pass and four that must still be caught, and `FaultRecordTest` has one.

## Commits that waited for both followers

Two more of seeds 1 to 8 failed at that commit. They were played again there, with every lost packet printed. Router 0 led. The print names threads and not connections, but each wait ended just as the packets arrived.

| Seed | Router 1's link was held | Router 2's | What followed |
|---|---|---|---|
| 5, `fill-after-expiry` by 71 ms | 11.1266 to 11.3266 | 11.1269 to 11.3269 | The trader cancelled at 11.147, and the order expired at 11.260. The cancel committed when the packets arrived, and elm read it at 11.3270. The last fill was at 11.331, before elm had acted on it. The manual allows that on a venue that keeps no expiries. |
| 7, `price-passed-over` | 11.9605 to 12.1605 | 11.9295 to 12.2174 | An older order had planned a child for elm's whole offer at 11.998. The younger one came at 12.046, skipped that claim as the manual says, and left at 12.1608. The older one's child never left. The audit took that order to hold nothing, since its trader had cancelled it at 11.877. |

The simulator now writes `commitsHeld` for the time in which lost packets keep a leader from a majority. Only the log's own connections count, and with three replicas both followers must be waiting.
That time explains a resting child's late fill, as does a lost packet on the cancel's way to the venue. It also does not count towards the 100 ms in which a cancelled order must let go of its size.
Leaving every order that meets such a time unjudged would have been simpler, and was not chosen.

Today's code plays those seeds differently. So the new lines were worked out from the printed losses and added to the old records, which then pass, and fail without them.

## A venue that seemed silent

After `5636339d`, seed 2 failed `price-passed-over` once. Lost packets held the router's messages to alder from 11.980, so by 12.179 it had over 20 unanswered, and counted alder as silent. The share for alder's 450 at 0.45 waited 6 ms, and then filled on another venue at no greater cost.
The audit allowed that wait only where a venue had read 20 messages and ignored them. It now also allows it where 20 of the shard's messages had waited 100 ms for a lost packet. The share must still do as well afterwards. The seed passes with the same fingerprint.

## A claim that no venue saw

Later, `campaign.yaml` was played with `{atSec: 1, do: slowLinks, target: leader, loss: 0.05, forSec: 6}` and no other fault. Of seeds 1 to 150, only 41 failed, with `price-passed-over`.
An older order had planned a child for all 77 on fir at 3.504. Its commit was held until 3.655, which was past its last time of entry, so it never left. An order that came at 3.532 skipped that claim, and rightly ended unfilled.

The simulator now writes `childHeld` for such a child, with its venue, price and size. The audit counts it as a claim if lost packets held its shard's commits meanwhile, and the claim lapses as any other does.
Letting all held size count at an order's end was not chosen, since an order must wait for that. `PriceCheckTest` has one case that passes and three that must be caught, and seed 41 passes.
With the campaign's own faults on top, seeds 1 to 220 passed without this change.

## What is not recorded

Packets that are lost between a front and its leader, or in a venue's replies, excuse nothing. Seeds 1 to 8 all pass on top of `bc7b539a`, but another may need such an excuse.
Campaigns draw no loss, so none of this changes their verdicts.
