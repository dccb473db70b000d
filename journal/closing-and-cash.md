# What caps a child: the position, and the venue's cash

**The problem.** A sale went to the best bid, wherever the position was held, so unwinding left opposite positions on different venues. A venue with no cash rejected children until each order gave it up.

Both cap the size that one venue may get, so the planner asks one place, `VenueCaps`, which trims each venue's offer before the split. The ledger checks the first cap again. It does not check the second, since the venue does.

## Which children count against a close

| Option | Result |
|---|---|
| Only those of other `reduceOnly` orders | A resting ordinary sale could fill first, and the close would then open a short position. |
| **Every unsettled child on that side** | The close cannot pass zero on account of any earlier order. A trader must first cancel a resting order that covers the position. |
| Also hold later ordinary orders back until the close has withdrawn | It would end the last race, but would delay orders that asked for nothing of the kind. |

The second was built. When a later order, a bust or an adjustment leaves too little, the resting close is cancelled at once, and can fill until that cancel arrives.

## Cash

A leader takes the venue's last free balance, less what its children have cost since. A child counts until a report that follows the venue's first word about it.
A venue that reports no balance can only reject, so a reject halves the cost of the next children for a second.

The audit cannot tell from the records what cash a router could count on. So its price check leaves out a venue from the moment that it has a balance, and leaves out `reduceOnly` orders. Scripted tests cover their splits.
