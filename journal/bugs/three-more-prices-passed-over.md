# Three more seeds that failed the price audit

Each failed with `price-passed-over`, and we replayed each with the planner printing what it saw. One was the router's fault, and two were the audit's.

## A lost child hid a level that was too small to hold it

**Seed 72002995 on `b4ae77c6`.** A sell of 937 was lost on its way to fir, whose status lags by 1.5 s. Two seconds later another firm offered 48 at that price, and a buyer paid two cents more elsewhere.
A taker [passed a lost child](lost-resting-child-hides-a-venue.md) only if its level was empty or its venue had not found it.

**Fix.** A child that has gone unacknowledged for a second no longer counts against its level's size. A taker passes it if the level is too small to hold it. If that size is the child's own remainder after all, the venue's rule against self-trades keeps the two apart. `OwnOrdersTest` has the case.
The first fix set that child's size to 0 in the desk's own book, which the checks on prices read too. `StandingStateTest` caught that, and only takers now leave the size out.

## The audit could not see a child that was never sent

**Seed 72001337 on `bc576656`.** A sale of 622 aimed 440 at fir, which included all 222 of its best bid, and 182 at cedar. The commit took 50 ms, so fir's child had missed its last time of entry and was abandoned.
By the next round birch bid more than fir, and got the 440. No venue had a record of the first child, so the audit saw an order that sold on cedar and never tried fir.

**Fix.** Children are numbered in turn, so one that was never sent leaves a gap. What the order then filled at no worse a price counts against the size passed over, as it does after a wait.
That holds only for a gap in the first round, if that round left at least 16 ms after the submit, and the venue passed over keeps deadlines. `PriceCheckTest` has this case, and three near it that still fail the audit.

## The audit took a fill for a warning

**Seed 72002239 on `b4ae77c6`.** With 151 ms left, an order sent its last 31 to the best price, on fir, about 140 ms away and back. Fir rejected the child by chance, and no time was left for cedar.
The audit excused such a last try only if it was the order's first on that venue. This order's earlier child there had filled whole, and its report had not even come.

**Fix.** The router's rule is to prefer a nearer, dearer venue only once the far one has given cause for doubt. The audit now asks the same: an earlier child there must have fallen short.
