# Serving waiting orders could take exponential time

**Found by** CI, when `BaselineTest` hung under the policy `no-claims`.

**How it showed.** One decision ran for over eight minutes, about 30 plans deep.

**Cause.** Before an order takes size, it has each earlier one decided that could use it. Each of those did the same, with a list of its own. If they leave the size and go on waiting, the work doubles with each order. The test passed before the latest changes to routing, and which of them leaves size so was not traced.

**Fix.** All plans under one decision share one list, so each order is served once.

**Cost.** None measured.

**Test.** `BaselineTest.waitingAndIgnoringClaimsAreSafeAndEachHasItsPrice`, which did not end at `8529751b`.
