# A busted sale came back at a later trade's price

**Found by** a model-run tester of the desk's books.

**How it showed.** A trader bought 1,000 at 0.20, sold them, and bought 10 at 0.80. The sale was busted, and realized profit was +588.68 for −11.32. An undo did the same. A new price for a purchase that had been sold moved the cost of later ones.

**Cause.** `Cost` guessed from the present position what the trade had opened or closed.

**Fix.** Each fill, correction and adjustment [records what was held before it](../undoing-a-booking.md), on its venue and overall. A correction books the later trades again. If its trade is too old for that, the cost is unknown rather than guessed.

**Cost.** Fills and positions are larger. A trade that 0.5.0 booked has no record, so its correction can leave the cost unknown.

**Test.** `BooksTest` and `RandomBooksTest`.
