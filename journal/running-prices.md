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
