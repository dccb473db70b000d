# One crumb for each order

## The problem
Where a fee rounds to the nearest cent, a small child can keep a limit that a larger one breaks. We call the largest such child a bite, and one of under 16 contracts a crumb.
0.6.0 [took every crumb](bugs/u7-larger-order-fills-less.md), so that a larger order would fill no less than a smaller one. In `desk-peak` crumbs were then a third of all children, 1.01 for each order, and filled 0.12% of the volume.
They were also 9% of the time of the slowest 1% of orders, and needed a pace, a wait of their own and rules under a cap on children.

## Options
A prototype on 0.6.0 was simulated with one router, 20,000 updates a second and 35 timed seconds of `desk-peak`. Changes are paired, ± a standard error.
0.6.0 had a p99 of 76 ms, a p99.9 of 541, a `fillShare` of 93.2% and 3.96 messages an order. No row moved the surplus by over 0.01 of 2.41 cents.

| An order takes (seeds) | p99, ms | p99.9 | `fillShare`, points | Messages an order |
|---|--:|--:|--:|--:|
| 32 crumbs (8) | +1.9 ± 2.6 | -49 ± 51 | -0.3 ± 0.3 | -0.60 |
| 32, or one if the usual fee breaks its limit (12) | 0.0 ± 3.2 | -41 ± 52 | -0.4 ± 0.3 | -1.05 |
| **One** (12) | -4.1 ± 1.1 | -102 ± 47 | -0.7 ± 0.1 | -1.18 |
| **Against that row, with waits for refills 1.3 times as long** (12) | +2.3 ± 1.3 | +53 ± 25 | +0.5 ± 0.3 | 0 |

We had not expected crumbs to matter to fills. They seem to have kept large orders alive until real size came back, so the longer wait replaces them.

## What was built
- **One round of crumbs.** A round can have a crumb on two venues. Dropping the second would let an order that needs only part of it fill more than a larger one.
- **Eight larger bites of a level.** Neither bound depends on the order's size, so a larger order still fills no less.
- **A crumb that is rejected or lost does not count,** or an order of 4 would lose its fill to one reject.
- **`limitToTake` takes the level in one child.** That child must take the venue's better levels first, so their size counts too.
- **A resting child is weighed against one bite,** where it was weighed against all the bites of a level.
- The wait for refills is half a second for the worth of six usual orders, where it was seven. That is 1.36 times as long.

**The cost:** a sale of 128 at a limit that admits only bites of 4 now fills 4.

## Results
Twelve fresh seeds of `desk-peak` were simulated with one router, 20,000 updates a second, 25 timed seconds and a burst of 250 orders. Changes are paired, ± a standard error, and every audit was clean.

| | p99, ms | p99.9 | `fillShare`, % | Surplus, cents | Children an order | Messages an order |
|---|--:|--:|--:|--:|--:|--:|
| 0.6.0 | 74.5 | 520 | 93.05 | 2.413 | 3.05 | 4.06 |
| Change | -6.1 ± 0.9 | +17 ± 17 | +0.05 ± 0.15 | +0.003 ± 0.007 | -1.03 | -1.26 |

The change includes [the rules for crowds](sure-size-in-crowds.md), which had landed first. [The rest of the work on the peak](shorter-peak.md) followed.
