# The saving depended on the limit

**How it showed.** The same fills saved $2.50 at a limit of 0.52 and $472.50 at 0.99. After a bust, an order of $676 "cost $534 more".

**Cause.** Size that only one side filled counted at the limit.

**Fix.** `Saving` compares the lesser of the two sizes, each side at its best prices. The best venue's average price would flatter a part fill, so an order keeps up to 32 of that venue's levels.
Past those, and for orders of earlier releases, the average is used.

**Test.** `SavingTest`.
