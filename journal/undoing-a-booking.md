# Undoing a booking in a moving average

**The problem.** A position's cost is a moving average, and a bust, a new price or an undo can come long after its trade. 0.5.0 guessed from the present position what that trade had done, and [one bust turned a loss of $11 into a profit of $589](bugs/w3-bust-at-a-later-price.md).

| Option | Why not, or why |
|---|---|
| Book the whole history again | It is exact, but the ledger cannot read the archive, and retention removes the history. Not tried. |
| Record the size and cost held before each booking | It brings closed size back at its own cost. It cannot tell how much of a purchase is still held, so busting one that was sold still moves the cost of later ones. |
| Also record a running turnover | A close takes the same share of every earlier purchase. The position adds up the logarithms of those shares, and the rise since a purchase gives the share of it that is left. We first stopped here, and a tester soon showed [errors as large as the first](bugs/bust-after-later-closes.md) with four trades. |
| Also list each position's last 100 trades in its row | A correction edits the list and books it again. Every change of an order copies the row, so the list was short. An older trade still went by the turnover, and a busted round trip left a wrong average. |
| List every trade | Memory has no bound, and nor has the time of a correction. [1,000 slow busts](bugs/busts-on-a-very-large-order.md) have caused elections before. Not tried. |
| **List the last 10,000 in pages beside the row, and call the cost unknown beyond them** | Chosen. A correction books again from its own page on, with no allocation for each trade. The turnover and its logarithms are gone. |

**What is exact.** Size and cash always are. The cost equals that of the corrected history, to within rounding, if the trade is listed. A shard keeps a million trades in pages, and beyond that its longest lists give way, but never their last 100. `RandomBooksTest` checks the cost against a list of every booking.

**What is unknown.** An older trade comes out exactly if nothing had been closed before the list begins. Otherwise the cost at the list's start may be anything. The position carries that doubt through its trades: each close shrinks it, and reaching zero ends it. Until it is below a millionth of a dollar, the cost and the profits are not given.

**Older data.** A trade that 0.5.0 booked counts as one from before the list. We first kept the old guess for it, and a model-run tester got a profit of $600 for none. That release's logs still replay by the guess.

**Cost.** With `PositionsBenchmark 100`, which has 500,000 positions of three trades, the first list grew the heap from 62 to 79 MB and a snapshot from 32 to 48 MB. Each further trade adds about 5 bytes, so a shard's pages take about 5 MB at most.
In a ledger with one position of 10,000 random trades, a bust of one of the oldest took 0.4 to 0.5 ms, and of one of the newest 0.08 ms. That is one run of 500 each, on a shared machine. The time of an order was not measured.
