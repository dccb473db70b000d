# The limit on distance checked nothing without a price

**Found by** a model-run tester (a first pass over all parts, and the docs).

**How it showed.** While a feed was silent or a book was empty, or when only a size was amended, any limit passed. With the market at 0.40, an order bought 1,000 at 0.98.

**Cause.** No price was read as no limit, and an amendment was checked only if it named a limit.

**Fix.** `DistanceCheck` falls back on a book's last prices, and refuses with 503 while a book has never arrived. Quotes, orders and amendments share `Admission.check`, on the terms that would result.
A silent feed's offer counts beside live ones. Counting it for ever would block a market that has moved, so it is dropped once a live bid reaches it.

**Cost.** In a market that has emptied, a trader with this limit stays near the last price until someone quotes again. 

**Test.** `DistanceCheckTest`.
