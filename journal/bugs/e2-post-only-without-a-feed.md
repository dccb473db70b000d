# E2: a post-only bid jumped through a silent venue's offer

**Found by** a model-run tester, in a first pass over all parts. One venue's feed was silent for a second, and a bid on another venue jumped 19 cents through its offer of 0.50.

**Cause.** A broken feed emptied its books, and an empty book holds no order back. A break also cleared the venue's halt and the tick that its prices had shown.

**Fix.** `Book` keeps what it showed, marked stale, until the next snapshot is whole. Post-only orders stay short of that, and no child is sent for it. Beside a book that this router has never seen,
they only join the best price on their own side. The halt lasts until a new connection's first batch says nothing of it, and the tick until the next snapshot.
`Book.lastPrice` also keeps other firms' best price after a side empties, for the limit on distance.

**Cost.** While a feed stays down, post-only orders do not follow the other venues past its last price. Switching that venue off frees them. Each level that goes now takes the book's slower path.

**Tests.** `BrokenFeedTest`, `LastPriceTest`, and `FeedsTest.aHaltOutlastsABreakUntilANewBatchSaysNothingOfIt`.
