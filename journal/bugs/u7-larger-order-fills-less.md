# A sale of 129 filled nothing, where one of 128 filled whole

**Found by** a model-run tester of the known issues, which admitted it.

**How it showed.** A venue bid 0.80 for 444, and its fee's rounding let only fills of 4 keep a limit of 0.7887.

**Cause.** An order [passed a level over](level-taken-whole-or-not-at-all.md) if it needed over 32 children of under 16 contracts there. We call such children crumbs.

**Fix.** Every order takes crumbs, and no bound on them depends on its size. `CrumbPace` lets a shard's standing orders send a venue a run of 250, or 50 a second. Beyond that each order still has 50 of its own in 5 s, and then rests. Crumbs stop short of an operator's cap on children, and of `fill-cap`. They get only the messages that other children leave.

Model-run testers broke the first fix in three ways.

| First fix | What it broke |
|---|---|
| A pause brought the old bound of 32 back | Beside a colleague's long run, 128 filled whole and 132 filled nothing. |
| Under a cap, an order took crumbs only if half of it was enough for all | 200 filled whole, and 2,400 filled nothing. |
| An `ioc` order's crumbs were not paced | Four such orders used up a limit of 27 messages a second, and 2 or 3 of 8 plain orders paid 10 cents more. |

With no bound at all, the desk sends two to four times the children.

**Cost.** On simulated seed 5601 of `desk-peak`, each order's own 50 raise the children for each parent from 2.76 to 3.05. 0.5.0 sent about 2.1. They [buy no surplus that shows in the mean](../price-against-0.5.0.md), since a crumb trades within a fee's rounding of its limit. They are the price of the rule that a larger order fills no less.

**`limitToTake` is not the tightest limit that trades.** If an order of 4 trades at a limit, every larger order now does too. So the tightest limit is the one that admits a single contract. We tried that as `limitToTake`. An order for a level of 2,000 at that limit then filled 520 in 130 children, on a venue that takes 27 messages a second. At today's limit it fills whole. That would harm every program that follows the manual, so we undid it. `LimitToTakeTest` has that case. Users gain by today's wording: `limitToTake` has the value that it had in 0.5.0, and a tighter order, which used to get nothing, gets fills within its limit.

**What stays.** Crumbs go one after another, so an `ioc` order gets as many as its time allows. A round still sends what one bite leaves to the next best price.

**Test.** `RoundedFeeTest`.
