# What caps a child: the position, and the venue's cash

**The problem.** A sale went to the best bid, wherever the position was held, so unwinding left opposite positions on different venues. A venue with no cash rejected children until each order gave it up.

Both cap the size that one venue may get, so the planner asks one place, `VenueCaps`, which trims each venue's offer before the split. The ledger checks the first cap again. It does not check the second, since the venue does.

## Which children count against a close

| Option | Result |
|---|---|
| Only those of other `reduceOnly` orders | A resting ordinary sale could fill first, and the close would then open a short position. |
| **Every unsettled child on that side** | The close cannot pass zero on account of any earlier order. A trader must first cancel a resting order that covers the position. |
| **Also hold later ordinary orders back until the close has withdrawn** | It ends the last race. The later order waits one round trip, and only if it needs the same part of the position. |

The second was built alone at first, and the audit excused the race that it left: a resting close could fill after a later sale, before its cancel arrived. That broke the promise, so the third was added (`YieldingCloses`).
The ledger now refuses any child that could leave a close too little. While the later order waits, the close counts that order's size as gone, or it would rest again at once.

## Cash

A leader takes the venue's last free balance, less what its children have cost since. A child counts until a report that follows the venue's first word about it.
A venue that reports no balance can only reject, so a reject halves the cost of the next children for a second.

The audit's price check at first left out every venue that had a balance, and every `reduceOnly` order. Venues now record the free cash that they report, and the check caps the size on offer by that and by the position (`SizeCaps`).

## What the audit excuses

Two excuses were wider than the promise. Each now has cases that the earlier check passed.

| Excuse | Before | Now |
|---|---|---|
| A close passed zero after a bust | Any bust from 10 s before the close's submit onwards | The bust counts if a report had shown it before the submit, or a working second before the child was sent, cancelled or filled. With no report it counts after ten working seconds. |
| An order passed over a venue where its trader had a close | Any query about that close, however old | An answer about it was withheld, or its child was not found, while the order worked. |

Neither check fired in 300 fresh campaign seeds, or in 160 with only two traders and three contracts. So they found no bug in the router.
But that is weak evidence for the first: a router that was altered not to withdraw a close after a bust also passed 60 such seeds. The campaign's closes rest for 2.5 s at most, so `ClosingTest` must hold that promise.

## Through failovers

One drill ran three routers with two shards as real processes. Two of three venues had little cash, 2% of fills were busted and 2% repriced, and a quarter of the orders were closes.
A leader was killed twice, paused once, and once restarted with an empty disk, while 1,325 orders entered.

| Check | Result |
|---|---|
| A statement of a span that was over, read again and again | All 70 whole answers over HTTP equalled the first, as did the command's 9. One broke off with its router, and could not pass for whole. |
| `reconcile` | No difference in 10 runs, the last of 2,539 fills and corrections. |
| The day's size and cash on each venue, by the statement | Equal to the venue's record to the last decimal. |
| Routing within cash | Both venues were used down to under ten cents. They rejected 54 of 627 children for want of funds, with two shards spending one balance. |
