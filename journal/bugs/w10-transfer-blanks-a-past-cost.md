# A transfer blanked yesterday's cost and profit

**Found by** a model-run tester of the desk's books.

**How it showed.** A position was older than the orders kept. Once an adjustment was the first booking after a cut-off, that day's `cost` and `profit` went empty, or changed in their last digits.

**Cause.** An adjustment recorded nothing, so `CostHistory` searched for an earlier cost that led to the present one.

**Fix.** The shard keeps a `BookedAdjustment` for each. `SpanEdge` takes the record of the first booking since the cut-off, and adds any adjustment with an earlier date that reached the shard after it. The search and the second pass over a trader's orders are gone.

That emptied the cost of a day whose next booking was an adjustment of 0.5.0, as a model-run tester of upgrades showed. For such a day alone, `UnrecordedCost` books again from the last record before it, or else works back from the next.

**Cost.** Such a day reads all of its trader's orders. Its cost stays empty if those are gone, and the adjustment was an undo or closed everything.

**Test.** `BooksTest.aTransferKeepsYesterdaysCostAndProfit` and `RandomBooksTest`.
