# E10: an unkind market paused an order until an operator came

**Found by** model-run testers, of the core and from our own docs. With default limits, 250 offers that vanished paused a `gtc` order. An `ioc` order's rejects spent its cap.

**Cause.** The default cap of 500 children counted every miss. Rejects were given back only to orders that wait for size.

**Fix.** There is no cap unless an operator sets one, and spent children are trimmed by their count. After 20 misses in a row an order pauses between takers, for up to a second. Rejects spend no order's cap.

**Cost.** A cluster from an earlier release has the 500 in its desk, where it cannot be told from an operator's. The changelog gives the step that lifts it.
An order still paused at 5,000 children that had each filled something: see `journal/bugs/f12-cap-on-fills.md`.

**Test.** `LongLifeTest`.
