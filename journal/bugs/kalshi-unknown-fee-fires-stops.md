# An unknown fee at Kalshi fired stops

**Found by** a model-run tester, on real processes. [An earlier fix](kalshi-three-unsafe-readings.md) caused it, and it was never released.

**How it showed.** Kalshi bid 0.50 and another venue 0.30. Once Kalshi's lists of fee changes were 15 s old, sell stops at 0.45 fired. Freezing the router for 16 s was enough.

**Cause.** A fee in doubt was reported as a pause, which empties the book and takes it out of other firms' best price.

**Fix.** A feed can now call a symbol `FEE_UNKNOWN`. It takes no child, as in a pause, but its levels are kept, and count for stops, marks and distances. A new feed that cannot read the lists shows its books like that after a second.

**Cost.** If the first lists take over a second, orders pass Kalshi by until they come. Health still does not show this state, and only the router's log does.

**Test.** `KalshiFaultsTest.aStopGoesByKalshisPricesWhileItsFeesAreUnknown`.
