# A resting order was never offered size that it could take

**Fixed.** Each case was shown with `TestShard` on a still market. The order stayed where it was, and newer orders took the size.

| Case | Cause | Fix |
|---|---|---|
| A bolder order was under the venue's least size, or too large for a fee that rounds down. | A review stopped at the first order with no offer, as if no more timid one could have any. That depends on its size too. | A review stops only if the venue's smallest child has no offer either. Our first fix covered only orders that were too small. |
| A fraction of the order could rest nowhere. | An order with any free size was only planned for that size, and its resting child was never asked. | The child is asked if the free size takes nothing. The move's claim stands until the child is back. |
| The size that a moving order had claimed left the feed. | A moving order was not asked again, so a newer one took the next best. | It claims again when a level no longer covers its claim. |
| A little of that size left. | The order had given up its place, and then judged the rest too small to take. | Its first round takes whatever there is. |

`OlderOrdersFirstTest` has each case.

A move's claim still yields to nobody, as a child's does not. Earlier orders that wait are asked before the move begins, and the moving order has given up its place for that size.
That is still open: an earlier order whose child fails meanwhile paid 0.52 while 0.50 was on offer, which the marked case in `OlderOrdersFirstTest` shows.
