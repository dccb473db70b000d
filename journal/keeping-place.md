# Resting orders keep their price and their place

## The problem

Trials in a still market showed resting orders losing their place for nothing, or keeping a price that they should have left.
Any new limit cancelled every child, even to send the same one again. A child on a halted venue then held up the whole
amendment. A bid that stepped aside from 0.50 came back at 0.44, because the taker was unanswered, and gave up its reserved
price by doing so. A post-only bid followed the offers up and never down.

## Amendments

| Option | For | Against |
|---|---|---|
| Loosen the ledger's rule for when `Amend` takes effect | No new command | Old entries would replay differently, and the ledger does not know a fee that a feed has published. |
| **The leader proposes `EnactAmendment`, and the ledger checks it** | Old entries replay as they did. Both views of the fee must agree. | One more command in the amendment's entry |

A bolder limit is then an ordinary move towards the limit, without the half second's wait. Size that the same amendment adds
waits up to 100 ms for the recalled child, or each amendment would split the order into one more piece.

An amendment that is larger and more timid still waits whole for a child that breaks it. Trading the added size first would
report fills beyond the size that is in force.

Renewing the cap on children at each amendment was considered, and would let a trader's program undo the cap without
noticing. Instead each child that an amendment causes is granted on top, up to one for each venue and one to rest.
The bound of 1,000 amendments stays, because each is stored with the order. A hundred more are kept for retreats.

## The reserved price

Waiting at no venue until the taker is answered keeps the price, but the wait has no bound. So the order rests short and keeps
the reservation, which is renewed while a taker is in the way or a child is coming back. A new leader finds the price in the
order's last withdrawn child.

A remainder under the least size used to step aside for a gain of over $1 a contract. It no longer does: the gain was the
colleague's, and the loss was not.

## Reasons

A second field for "what holds it up" would have left `reason: trader` on a cancel that waits for a halt. Every view prints
`reason`, and "paused (trader)" reads as done, so the halt takes its place until the order ends.

## Figures

Simulated `desk-peak`, means. The newer side also has the other fixes of that day.

| | p99, ms | `fillShare` | `orderFillShare` | `surplusCents` | `restingFillShare` |
|---|--:|--:|--:|--:|--:|
| 0.2.0, one router, 32 s, seeds 9201 to 9208 | 52.7 | 0.885 | 0.961 | 2.327 | 0.851 |
| With these changes | 52.8 | 0.889 | 0.964 | 2.335 | 0.843 |
| 0.2.0, as shipped, seeds 9101 to 9103 | 53.0 | 0.896 | 0.970 | 2.394 | 0.844 |
| With these changes | 53.7 | 0.891 | 0.970 | 2.385 | 0.839 |

`fillShare` and surplus move both ways. `restingFillShare` is lower in both sets, by two standard errors in the larger. The
longer reservation may be the cause, since it holds colleagues back; that was not tested.

`BaselineTest` wants splitting to save 5% more than one venue, over 8 seeds. Over 48 the ratio was 1.071 before this change and
1.073 after. Its blocks of 8 ran from 1.02 to 1.15, and the first block went from 1.031 to 1.056, so any change of schedule could tip it. It now has 96 seeds.

[Later runs](stepping-aside-bounds.md) on other seeds found no loss of fills.
