# The planner proposed more than the order had free

**Found by** the campaign's seeds 931564 and 933312, at `524f0177b`, as `INTENT_REFUSED`.

**How it showed.** An order with 108 free was planned two children, of 108 and 2. The ledger refused the second, so nothing was overfilled.

**Cause.** Where some size is in doubt, `ChildPlanner.round` splits the order twice: over the sure size, and over all that it hopes for. It counted how much the two splits share, and then sent that much of the *cheapest* sure size. A fee's rounding can leave cheap size out of the second split. In 931564 that split took 1 of birch's 3 cheapest, so the legs held 2 that it did not, and 95.15 were hoped for where 93.15 were in doubt. Paying for speed then bought all 95.15. A child for a broken feed's last price could have done the same.

**Fix.** The legs are now exactly what both splits take, level by level. Trimming the remainder, which was the first idea, would have left the legs wrong.

**Cost.** None that we know of. Where no rounding interferes, the legs are the same.

**Test.** `ChildPlannerTest` draws 3,000 rounds with rounded fees, and failed at round 171 without the fix. Both seeds pass with it, by other histories.
