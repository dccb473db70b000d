# An order paid for speed to avoid a wait that it would not have had

**Found by** a model-run tester, reading the manual against the code.

**How it showed.** A venue offered 0.50, and its feed broke while its order session went on answering. An order with `payForSpeed` bought elsewhere at 0.80, although one without it was sent for the 0.50 at once.

**Cause.** The swap for speed counted all size behind a broken feed as a wait. It was written before [a child could go for that size](../broken-feed-probe.md).

**Fix.** Such a leg counts as quick, unless its venue is slow.

**Test.** `BrokenFeedTest.anOrderDoesNotPayForSpeedWhereSuchAChildNeedsNoWait`.
