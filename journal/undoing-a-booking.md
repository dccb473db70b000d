# Undoing a booking in a moving average

**The problem.** A position's cost is a moving average, and a bust, a new price or an undo can come long after its trade. 0.5.0 guessed from the present position what that trade had done, and [one bust turned a loss of $11 into a profit of $589](bugs/w3-bust-at-a-later-price.md).

| Option | Why not, or why |
|---|---|
| Book the whole history again | It is exact, but the ledger cannot read the archive, and retention removes the history. Not tried. |
| Record the size and cost held before each booking | It brings closed size back at its own cost. It cannot tell how much of a purchase is still held, so busting one that was sold still moves the cost of later ones. |
| Also record a running turnover | A close takes the same share of every earlier purchase. The position adds up the logarithms of those shares, and the rise since a purchase gives the share of it that is left. We first stopped here, and a tester soon showed [errors as large as the first](bugs/bust-after-later-closes.md) with four trades. |
| **Also list each position's latest trades** | Chosen. A correction edits the list and books it again. Every change of an order copies the list, so it holds only 100 to 128 trades. An older trade is corrected by its record, in the cost from before the list. |

**What is exact.** Size, cash and total profit always are. The cost equals that of the corrected history, to within rounding, as long as every corrected trade was among its position's last 100. For an older one it does if nothing else in the position has been corrected since, and, for a bust, if no later trade closes size in either history. `RandomBooksTest` checks that against a list of every booking.

**What is not.** Otherwise the rule is fixed, but a replay would split the profit differently until the position is next flat. What is left of a busted purchase comes out at its price, and the sales that had closed the rest now close other size at the present average. If there is none, they open a short at the average price of the last unbroken run of sales. A busted sale brings its contracts back at the cost that it recorded, even if their purchase has been corrected since.

**Older data.** A trade with no record is corrected by the old guess, which is also how 0.5.0's logs replay.

**Cost.** With `PositionsBenchmark 100`, which has 500,000 positions of three trades, the heap grew from 62 to 79 MB and a snapshot from 32 to 48 MB. Each further trade adds about 5 bytes, up to the list's bound. The time of an order was not measured.
