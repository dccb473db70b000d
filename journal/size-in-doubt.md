# Size that may be there is in doubt

## The problem
After [two fixes](bugs/two-prices-passed-over.md), we knew three more ways in which the planner subtracted the desk's size from a level that no longer showed it. Reading the code gave a fourth. Each passed over a better price.

| The feed already showed | Why the size was hidden |
|---|---|
| A take and a refill, in one update | The bound on doubts rose only by a level's net growth. |
| Another firm's size, while the desk's child was joining or leaving | The bound did not rise at all then. |
| An expiry whose report was late or lost | Nothing put that child in doubt. |
| A resting child's fill whose report was late or lost | The same. |

Eleven new cases of `SubtractedTwiceTest` failed before the change.

## The design
**The bound on a level's doubts lasts only until the feed next tells of that level.** At the end of that batch it is worked out afresh, as what the level shows plus every claim that the feed could show by then.
So a change from before a child left puts nothing in doubt, and a crowd on a quiet level is still served in parallel. This replaces the sums that raised the bound for growth and lowered it for takes.
One update keeps the bound: a growth by exactly the desk's new children.

**A resting child is missing** once the feed has passed its expiry, or shows less at its price than the desk must have there (`MissingChildren`). Its size is then in doubt.
An order that waits for that size has the venue asked, so the wait is one round trip, and a mass expiry that nobody waits for costs no queries.

## A wrong step
The first version kept the bound when a query found a taker's fill at a price that the taker had not claimed. Seed 4999 of `BestSplitTest` then subtracted that fill twice, and is now one of the test's seeds. A fill with no exact time now drops the bound, and seeds 0 to 29,999 pass.

## What cannot be told apart
In each row the router gets the same messages at the same times. It acts as if the first history were true, which it nearly always is.

| The messages | One history | The other | It is known |
|---|---|---|---|
| A child leaves to take all 65 of a level. The feed says nothing of that level. | The child is on its way. | It took the 65, another 65 came at once, and the feed left out a net change of 0. | At the child's report, or once the feed is 1.25 round trips and 10 ms past its leaving. |
| A child of 100 leaves to rest. Its level grows by exactly 100. | That is the child. | The child is held up, and that is another firm's 100. | At the next update of the level, or at the venue's first word of the child. |
| The desk rests 100 among 300 of other firms'. The level falls to 300. | Another firm cancelled 100. | The child filled, and its report is late. | At that report, at the next query of quiet children, or once the level shows under 100. |

A router could wait in both histories. In the first row, that serves a crowd [one round trip after another](firm-claims.md), while other firms take the next best prices.

## What it costs
These are simulated seeds 9201 to 9203, and 9216 to 9219 for `price-run`, paired with `4c5f2aad`, ± a standard error. They have one router, 20 traders and 20,000 updates a second. Every audit was clean.

| Scenario | Code | p99, ms | Surplus, % | `fillShare` | `orderFillShare` |
|---|---|--:|--:|--:|--:|
| `desk-peak`, 72 ms before | The first version, nearly `27c68a57` | 78 | -1.1 ± 0.7 | -1.1 ± 0.6 | -0.2 ± 0.2 |
| | **`0b954097`** | 72 | -1.0 ± 0.2 | -0.5 ± 0.4 | -0.1 ± 0.3 |
| | With the rule of `b4346ca4`, reverted | 72 | -0.1 ± 0.4 | -0.1 ± 0.3 | -0.1 ± 0.1 |
| `hot-contract`, 78 ms before | The first version | 88 | -0.8 ± 0.7 | -0.7 ± 0.4 | -0.5 ± 0.5 |
| | **`0b954097`** | 88 | -0.7 ± 0.5 | -0.6 ± 0.9 | -0.4 ± 0.4 |
| | With the rule of `b4346ca4` | 83 | -0.7 ± 0.6 | -0.7 ± 0.1 | 0.0 ± 0.4 |
| `price-run`, 543 ms before | **`0b954097`** | 556 | -1.6 ± 1.1 | -1.0 ± 0.4 | -0.2 ± 0.4 |

**So the fix seems to cost about 1% of surplus, and 10 ms of `hot-contract`.** The seeds are few, and each scenario's rows share one baseline.

We added up what orders waited for in the two worst runs of the first version. The largest doubt was over a colleague's child that had ended before the feed showed its coming, which stayed in doubt until the feed showed its end.
`0b954097` ends that doubt once the feed has passed the child's coming.

`b4346ca4` also took a new child to be absent from the feed until its level grew, so that no order waited for the size ahead of it. It failed 5 of 15,000 seeds of `BestSplitTest`, four with a taker that reached the desk's own child, and was reverted. Without it, all 15,000 pass. Making that rule safe is the next thing to try.
