# A sale of 129 filled nothing, where one of 128 filled whole

**Found by** a model-run tester of the known issues, which admitted it.

**How it showed.** A venue bid 0.80 for 444, and its fee's rounding let only fills of 4 keep a limit of 0.7887.

**Cause.** An order [passed a level over](level-taken-whole-or-not-at-all.md) if it needed over 32 children of under 16 contracts there. We call those crumbs.

**Fix.** Every order takes crumbs. Standing orders' crumbs are paced by `CrumbPace`: each shard sends a venue a run of 250, or 50 a second. When those or the venue's messages run out, the orders rest for 5 s, and then come back. An order takes no more crumbs once it is large enough to risk `fill-cap`. Under an operator's cap on children, it takes them only if half of what is left of the cap is enough. A model-run tester of routing showed that merely stopping at half was not: the last 32 bites then reached the cap.

| Option | Why not |
|---|---|
| No bound | It was measured before, at two to four times the children. |
| The design that `98e31c1b` reverted | A standing order of 128 still filled where one of 129 only rested. |
| 32 crumbs for each order | An order of 132 would fill whole, and one of 136 only 128. |

**Cost.** [About a third more children](../price-against-0.5.0.md) at the peak. Standing orders' crumbs are bounded by the pace above. An `ioc` order's are not paced: only its size, its time and 5,000 children bound them. A book's `limitToTake` is unchanged, so a tighter limit can now take a level too, in crumbs.

**What stays.** That tester also showed that a pause holds back every standing order on its venue, so a `gtd` order of a few seconds can expire unfilled. `RoundedFeeTest` has a marked test. Crumbs go one after another, so an `ioc` order gets as many as its time allows. A round still sends what one bite leaves to the next best price.

**Test.** `RoundedFeeTest.smallBitesFillAnOrderOfAnySizeWhole`, and the three after it.
