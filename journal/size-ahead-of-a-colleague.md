# Size that is queued ahead of a colleague

## The problem
Another firm offered 5,000, and a colleague joined the queue behind it. A buy of 100 filled nothing, or paid four cents more elsewhere.
The whole level counted as behind the colleague, and the colleague was charged $5 for a place in the queue that it had never had.

## What a feed can tell
A feed gives only a level's total. New size joins at the back, but size that leaves may have stood anywhere. So `QueuePlaces` keeps two bounds for each child.
The least that is ahead assumes that all size left from the front, and it is what a taker may ask for. The most that is ahead assumes that it left from the back, and it sets the charge for stepping aside.
Neither is updated while the feed has yet to show a change of the desk's own. A new leader saw no child join, so it takes nothing directly, and charges only for size that joins from then on.

## The options
| Option | Outcome |
|---|---|
| Only correct the charge, and always step aside | No taker ever has a colleague's price. But with size on both sides of the colleague, the front is still not taken. It is what happens on a venue with no rule against self-trades. |
| Send the taker, and let the venue's rule say where the colleague is | Not built. It needs no bookkeeping, but reaches the desk's own orders on purpose. |
| Take the least that is ahead, less other orders' claims | Built first. In 63 of 5,000 seeds of `BestSplitTest` a taker got as far as the colleague, on a still book. In those that were read, a claim had lapsed while its child was only slow, and that child then took the front. |
| **The same, with all that open takers want in doubt until they end** | None of the 5,000. |

## What it costs
Another firm can still take the front while our child is on its way. The venue's rule then cancels one of the two orders, and nothing trades.
That happened 10 times in eight simulated runs of `desk-peak`, with about 27,000 orders in each. It had not happened in those seeds before.
