# What a moving order may hold

## The problem

A resting order that sees size on another venue cancels its child, and holds that size until the child is back. Later orders pass the size by, so a wrong hold makes them pay more.
The hold had rules of its own, and four faults were found in them within a day:

- It did not yield to earlier orders, as every other waiting order's hold does.
- It [outlasted a refused cancel](bugs/move-outlasts-a-refused-cancel.md).
- It was made for [a child that the feed had shown to be gone](bugs/move-for-a-child-that-has-gone.md).
- It was made for one child at a time. So children of 0.64 and 0.37 never moved to a venue of whole contracts, and nor did a child of 0.64 beside a free 0.37.

## The options

| Option | Outcome |
|---|---|
| No hold at all | Not built. Every standing order would give up its place for the same size, and any newer order would get there first. |
| Yield to every earlier order | Standing orders are offered size boldest first. With 150 on offer, a timid order of 100 whose cancel was answered first would take 100, and leave a bolder one 50. |
| Yield to earlier orders, except more timid ones that also wait for new size | Chosen (`MoveHolds`). |
| Make no move while a child may have an unreported fill | Not built. A small fill whose report is a moment behind the feed would let a newer order go first. |
| Hold what the cancels are likely to bring back | Chosen (`SignsOfFills`). One figure serves a new move, its later decisions and a second choice of size. |

## The rule

A child's likely size is what the ledger has at risk, or the least that its level has shown since its last report, or nothing once its cancel has been refused.
Only the venue's times count, since a feed can be ahead of the reports or behind them. A level that was empty before the child arrived says nothing, and nor does one that emptied after our cancel could have arrived.

If a level shows less than all the desk's children there, the oldest are taken to have filled. That is traced through 64 of them, and only while none is on its way in or out.
An order whose children all seem gone does not count among the eight that may pass size over before a newer order takes it.

A feed proves no fill, so the child's own size stays reserved, and the venue is asked. If it answers that the child is live, the feed is ignored for that child. Otherwise a feed that leaves out deep levels would keep a child from ever moving.

A hold now lasts for at most a second. It used to end when its order was marked as paused, which did not happen if the order was paused already.

A fill that other firms' size hides, and whose report is late, still leaves a hold standing until the cancel is refused. The router then sees exactly what it would see of a live child.

## A feed that is slow to give its time

An adapter may deliver changes at once, and say only now and then how far it has got. A fall then counted for nothing until that time had passed the child's last report, so a child that had filled was still given a hold.

| Option | Outcome |
|---|---|
| Date each change by when it was heard, for good | Not built. A lagging feed shows falls from before the child arrived, and each would cost a live child its turn. |
| Recognise the child's arrival by a rise of exactly its size | Not built. Feeds merge changes, and the desk's children often have equal sizes. |
| Count a fall from when it was heard, until the feed gives its next time | Chosen. A later rise may be the child, so the bound is what the level shows now. |

That left two fills unseen: one whose level has filled again, and one that leaves as much of the desk's other children at that price.
We had compared the feed's time with the child's *last* report, but only its *first* matters. A child never grows, so once the feed has passed its arrival, every size that the level shows bounds it, dated or not. Both fills now count from then on.

**Before the feed has passed the child's arrival, no router can know.** Each row gives two histories in which the router hears the same words at the same times.

| The level shows, undated | The child has filled, and its report is late | The child is live, and the feed lags |
|---|---|---|
| 100, 0, 100 | The child came and filled, and another firm joined. | Another firm came and went, and the child joined. |
| 100, 200, 100, with two children of 100 | Both came, and the first filled. | Another firm came, the first child joined, and that firm left. |

A hold is wrong in the first history, and costs a later order a price. No hold is wrong in the second, and costs the older order its turn. The router keeps the older order's turn.
The doubt ends with the feed's next time past the arrival, the fill's report, or the refusal of the cancel. The adapters that come with Crossvenue give a time with each batch or read.

## Tests

`OlderOrdersFirstTest` has a case for each of these. Seed 7731907 of `price-run` and `sick-venue` now passes, though any change gives a seed another course.

These runs were made before shortfalls were traced through a level. `sick-venue`, `price-run`, `busy-shard` and `standing-disconnect` passed the audit on simulated seeds 8802101 to 8802110.
The table pairs seeds 41001 to 41003 with 0.4.0, with standard errors. Three seeds cannot show a change of 1% in surplus.

| | Surplus | `fillShare`, points | `orderFillShare`, points |
|---|--:|--:|--:|
| `standing-book` | +0.2 ± 1.7% | +1.4 ± 0.7 | +0.8 ± 0.3 |
| `hot-contract` | -0.9 ± 0.8% | +0.4 ± 0.8 | +0.6 ± 0.5 |
