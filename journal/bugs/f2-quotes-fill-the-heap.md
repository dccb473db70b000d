# Quotes within every limit filled the heap

**Found by** a model-run tester of the docs, which admitted it.

**How it showed.** 1,150 quotes with 1,000 amendments each killed routers with 512 MB.

**Cause.** Orders were bounded by their number, and an amended one is some 300 times the size of a new one. Amendments also skipped the check on the log.

**Fix.** `OrderTable` keeps the sum of its orders' estimated weights, and `OrderBudget` has the leader refuse new orders and amendments past a fifth of the heap. Much amended orders stop at three quarters of that, so that others can still trade.

**Cost.** Near the budget, even an amendment that asks for less gets 503, and a cancel is the way out. Each shard has an equal share, however uneven the load.

**Test.** `OrderBudgetTest`.
