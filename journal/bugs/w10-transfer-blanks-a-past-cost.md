# A transfer blanked yesterday's cost and profit

**Found by** a model-run tester of the desk's books.

**How it showed.** A position was older than the orders kept. Once an adjustment was the first booking after a cut-off, that day's `cost` and `profit` went empty, or changed in their last digits.

**Cause.** An adjustment recorded nothing, so `CostHistory` searched for an earlier cost that led to the present one.

**Fix.** The shard keeps a `BookedAdjustment` for each. `SpanEdge` takes the record of the first booking since the cut-off, and adds any adjustment with an earlier date that reached the shard after it. The search and the second pass over a trader's orders are gone.

**Cost.** A cost is empty if the next booking after the cut-off is an adjustment from before the upgrade, or a fill from before 0.5.0.

**Test.** `BooksTest.aTransferKeepsYesterdaysCostAndProfit` and `RandomBooksTest`.
