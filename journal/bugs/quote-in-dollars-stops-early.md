# A quote in dollars stopped early

**Found by** a model-run tester, who compared 30 quotes with the same orders on a real cluster.

**How it showed.** With 100 on offer at 0.10 and more at 0.90, a quote for $50 said 100 contracts for $10.63, and gave no reason. The order bought 143 for $49.61.
At 0.20, a quote for $20 said 90 where the order bought 94. At 0.01, one for $2,000 said 178,267 where the order bought 187,030.

**Cause.** The quote stood in for later rounds by planning the first again with more money, three times at most. A first round reserves its dearest price and its worst fee for all its size, so more money could buy nothing more, or too much. Either ended the search.

**Fix.** `Spending.inAllRounds` searches for the largest size whose expected cost is within the amount, and the quote is that size's plan. It also says `size-limit` where the order would. `AmountsTest` has the three cases.
