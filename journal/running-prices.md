# Prices that run away

## The problem
In `price-run`, two kinds of order made the tail. Some chased a far venue whose feed was always a move behind, at 140 ms a try. Others waited over a second for a broken feed whose last prices the market had left. Many then ended unfilled.

## The design
An order that waits, or goes to a far venue, notes other firms' best prices on its own side. The side that it takes from would not do, since the desk's own crowd moves that.
Once most venues have moved, it gives up a broken feed. If they have moved away and it has missed on a far venue, it takes the near ones first. It ends a wait for a doubt or a busy venue once as much again would leave it nothing.

| Simulated p99, ms | Seed 41001 | Seed 41002 |
|---|--:|--:|
| 0.4.0 | 804 | 1,416 |
| Firm claims and shorter doubts | 560 | 1,132 |
| With these rules too | 472 | 448 |

On ten fresh seeds it is 512, so the target of 450 is missed. We did not trace what remains. Before these rules, about 0.8% of orders were slow because they waited for the broken feed from their first round, many on quiet contracts where the wait wins its price.
Sending a child on the stale price would settle that in one trip. It was not built, because the manual promises that no child takes from a venue whose feed is broken.

## What remains, and three designs for it
We printed every plan of six seeds. Of the orders that took over 430 ms, 35% waited longest for the far venue whose feed freezes, 33% for a child on the venue that stalls, 21% for children on the farthest venue, and 6% for refills.
Each design below was run on six seeds, committed and reverted. Surplus and fills did not differ beyond their errors.

| Design | p99, ms | Why it was not kept |
|---|--:|---|
| As it is | 506 | |
| Ask at once about the children of an order that is already late | 516 | It gained nothing. |
| Give up a broken feed 900 ms after its last word | 406 | Orders that would have got their price pay more to save time. The bound also fits only this scenario's fault. |
| Go on sending children on a silent feed's last prices, for 2 s | 406 | No order pays for it, but it withdraws the promise that no child takes from such a venue. |

So 450 is within reach only by changing a promise. If one is to change, it should be the last.
