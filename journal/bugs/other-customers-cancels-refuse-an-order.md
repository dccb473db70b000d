# Cancel-alls for other customers refused a customer's order

**Found by** two model-run testers, on real processes.

**How it showed.** After 1,700 cancel-alls, each for another account, an order for ann that had been decided before them got 409 `overtaken`.

**Cause.** Past 1,000 bars, a trader's older ones were merged. If their selections differed, as a broker's always do, they became one bar on all its orders.

**Fix.** The merged bar keeps a fingerprint and a date for each selection (`MergedSelections`), and keeps out only what one of those selected.

**Cost.** Two numbers for each selection, for five minutes. A submit that is dated before the merged bar looks up 16 fingerprints.

**What is left.** The bar still widens past 20,000 different selections in five minutes, or when the shard's own bound on bars or fingerprints is reached.

**Test.** `StandingCancelsTest.aCancelForEachOfManyCustomersBarsOnlyThatOnesEarlierOrders`.
