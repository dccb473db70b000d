# A lost child that was settled at Kalshi stayed in doubt for a week

**Found by** a model-run tester of the connectors.

**How it showed.** After `admin settle-lost`, exports with a `to` got 503, the contract could not be retired, and colleagues rested behind the child's price.

**Cause.** Such a child counted as not found only after its venue had refused its cancel. Kalshi cannot be sent a cancel without its own id for the child.

**Fix.** A closed fence serves as well as a refused cancel.

**Cost.** None.

**Test.** `KalshiFaultsTest.aLostChildIsShutOutEvenIfReadsFailAndThenHoldsUpNoExport`.
