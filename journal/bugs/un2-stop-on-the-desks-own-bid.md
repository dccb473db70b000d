# At Kalshi, a stop triggered on the desk's own bid

**Found by** a model-run tester, twice, on an overloaded machine.

**How it showed.** No other firm was bidding. The desk's child had just been partly filled, or had just expired.

**Cause.** Size that has left a child is subtracted from its level until the feed's time passes the report's. `KalshiFeed` estimates its time from the last update's lag, so a lag that grows lets the time pass first. The level then shows the old size, and the difference passes for another firm's. A new child has the mirror fault: it hides another firm's equal bid. A scripted feed that runs ahead shows both every time. The tester's own two runs were not repeated, so this is the likely cause of those, and not a proven one.

**Fix.** `LookAlikes` goes by size and not by time. For 2 s, a level that shows exactly what the desk has just had there is not sure. Nor is one surely the desk's if it showed that size, with other firms in it, before the desk joined.

**Cost.** One entry in a hash map for each resting child that shrinks or ends. A true coincidence of sizes holds a stop back for up to 2 s.

**Test.** `OneMarketTest`: `aFeedWhoseTimeRunsAhead…` and `norDoesItHide…`.
