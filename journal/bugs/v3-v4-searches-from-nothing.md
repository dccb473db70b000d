# Each search for a child at Kalshi began from nothing

**Found by** a model-run tester of the venues' connectors.

**How it showed.** After a reconnection, a kill took 125 s in place of 23, at twice the limit on reads. Old children that had filled in the break were unbooked two minutes later.

**Cause.** A new session knows none of Kalshi's ids. Each cancel and each query scanned the market's orders by itself, uncharged. It threw away the other ids, and a refusal lost its place.

**Fix.** A cancel reads nothing, and waits for the id that the next list or query brings. Children of one market and age share a scan, which learns every id, reads two pages for each query, and keeps its cursor. It first covers only the three minutes around the child's making.

**Cost.** On a new session, a child's first cancel waits for a list or a query. Cancels that have waited so leave together when the ids come.

**Test.** `KalshiOldChildrenTest.aKillOnANewSessionKeepsItsPaceAndTheLimitOnReads` and the test after it.
