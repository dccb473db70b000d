# Venues that fill fractions

## The problem

Kalshi can fill any order in pieces of 0.01 contracts, and rounds each fill's whole cash movement against the trader. On such a piece, a rounding of $0.0001 is a cent for each contract.
Pricing with the fee alone rounded up left 415 of 980 limits in tenths of a cent open to a breach, and none of the 98 in whole cents.

## Pricing

| Option | Verdict |
|---|---|
| Promise the limit on a child's total | It weakens a promise. |
| Add a whole `roundTo` to the smallest fill | Safe, but it costs a cent of every limit. Not tried. |
| **Count only the last multiple of `roundTo` within the limit** | Chosen. It is exact. |

The smallest fill's cash is a multiple of `roundTo`, so it keeps the limit exactly when its unrounded cost is within the last such multiple. A larger fill is a sum of smallest ones, and rounding a sum up costs no more than rounding its parts.
So a limit in whole cents loses nothing at Kalshi. `CashRoundingTest` compares the rule with every piece at 120 better prices, in 400 random cases.

A quote and the check for an overcharge do not know the side, and use the higher of the two sides' fees. Those differ by less than `roundTo`, and not at all at whole cents.

## Remainders

Taking the cheapest level first can leave 0.63 of an order that only whole venues could fill. The planner then gives up the fraction that it took, if that fills more, or if the rest [would raise a whole child's price](bugs/fraction-raises-a-childs-price.md).
A remainder rests where all of it fits. Failing that, its whole contracts rest and the fraction is held as below the least size.

A listing's step may be coarser than its venue's but not finer. A report can then be checked against the venue's step alone, and an adapter that forgets to convert its sizes is still caught on a whole venue.
The console's ticket at first took only whole sizes, since that rule also caught a price typed into the size's field. It has taken fractions since 0181df73.
