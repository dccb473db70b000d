# Mixed steps of size left an order a fraction short

**Found by** two model-run testers.

**How it showed.** An order for 100 that paid for speed took 40.37 on one venue, and could take only 59 on another. With steps of 0.01 and 0.1, a plain order ended with 99.97.

**Cause.** `PayForSpeed` rounded what it bought and what it kept apart. `Planner` fitted fractions only to whole contracts.

**Fix.** The planner fits the finer venues to the coarsest step on offer, and then does the same among those. A swap is rounded down until it buys as much as it gives up. An order that puts safe offers before risky ones had the same mistake, and is fitted too; that path has no test of its own.

**Cost.** None that we know of.

**Test.** `FractionsTest.anyMixOfStepsFillsAsMuchAsCanBeFilled`, which compares 5,000 splits with a search, and the test after it.
