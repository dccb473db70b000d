# A deep book behind a colleague's contract kept a shard down

**Found by** a model-run tester (load, faults and a checker).

**How it showed.** With 6,000 levels behind one resting contract, planning one order took seconds. Each new leader planned it again: 13 terms in 45 s.

**Cause.** Stepping aside made a whole split for every depth. The ladder's 1,024 levels had bounded that, until E9's fix.

**Fix.** Only the last depth before each level of the desk's own children is tried, and at most about 100 of those. Finding a level in an offer is a binary search.

**Cost.** With the desk on over 100 prices in a taker's way, the depth is the best of a sample.

**Test.** `OwnOrdersTest.theWorkOfSteppingAsideGrowsInLineWithTheBooksDepth`.
