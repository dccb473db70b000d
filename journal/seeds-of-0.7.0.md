# The fresh seeds of 0.7.0

None of these failures was an overfill, a repeated child or a fill past a limit. Each can be replayed with `./crossvenue sim scenarios/campaign.yaml --seeds N..N`.

## Before the last fixes

Of seeds 920001 to 922000, 1,997 passed on `1a0035f7` with one fix to the search for forgotten shards.
Seeds 921661 and 921671 [kept the desk shut](bugs/lost-child-keeps-the-desk-shut.md), which is fixed. Seed 921598 is [a false alarm of the audit](bugs/audit-ignores-a-query-limit.md), which has since been fixed.

## On the final code

Of seeds 930001 to 935000, **4,994 passed** on `fb85f358`. Four of the six failures were traced.
All six came after the code was frozen. What follows is what was known then. All have since been traced and mended:
[930417](bugs/newer-order-takes-a-waiting-ones-message.md), [930963](bugs/settled-childrens-queries-starve-orders.md), [931564 and 933312](bugs/planner-proposes-too-much.md), [931354](bugs/audit-overlooks-a-venues-waking.md) and [934769](bugs/audit-counts-size-that-a-fill-showed-gone.md).

### A newer order takes an older one's turn

In seed 930417 (`price-passed-over`), a buy of 77 waited for birch's message limit. A newer buy of 809 got birch's next message, swept the offer that the older one held, and claimed the 23 that fir showed.
Its child at fir was lost, but the claim stood for 33 ms more. The older order saw nothing free then, and ended unfilled after 0.14 s with `listing-terms`.

By reading, `SideQueue.firstBefore` serves an older order first only if the leg improves on what it holds. Giving a venue's next message to its oldest waiting order should mend it, and was not tried.

### Settled children's queries hold up others

In seed 930963 (`late-final`), failovers left about 20 unanswered children at a Kalshi venue with 15 reads a second. An operator settled some by hand, and the checks of those then took every second query.
The urgent queue moved once in 1.7 s, so two orders stayed paused for 31 and 33 s. With urgent queries first, the seed passed. Capping those checks at a quarter in `QueryQueues.askPressing` should do, and was not tried.

### The planner proposes too much

In seed 931564 (`INTENT_REFUSED`), an order with `payForSpeed` had 108 free, and the planner proposed 108 and 2. The ledger refused the second child, and the order went on to fill its 500 within its limit.
`ChildPlanner.round` assumes that its legs lie within those that it hopes for. Here 93.15 were in doubt and the hoped-for legs held 95.15, probably through size steps or a fee's rounding. The excess became a child.
Trimming the remainder to the doubtful size let the seed pass, but by another history, so that fix needs a test of its own. Seed 933312 reached the same branch, and was not traced.

### The audit overlooks a venue's waking

In seed 931354 (`fill-after-expiry`), a venue that keeps no expiries was stalled across an order's end. The cancel had left 100 ms before that end, so the router was right.
The venue took 848 µs to wake, which `FaultRecord.venueStalls` does not count as part of the stall. With 1,500 µs added, the seed passed.

### Not traced

In seed 934769 (`price-passed-over`), an order filled all its 316, and the audit says that it passed over some of 40 at 0.79 on alder. We do not know whether the router or the audit is wrong.
