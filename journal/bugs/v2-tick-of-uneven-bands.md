# The coarsest step was not valid in every band

**Found by** a model-run tester of the venues' connectors.

**How it showed.** With steps of 0.002 and 0.005, a child at 0.045 was refused. The router blamed its size, and left the market alone for ten minutes.

**Cause.** `KalshiMarket` took the largest step for the tick.

**Fix.** It takes the least common multiple of the steps.

**Cost.** In such a market, children have prices in whole cents.

**Test.** `KalshiMarketTest.theTickIsValidInEveryBand`.
