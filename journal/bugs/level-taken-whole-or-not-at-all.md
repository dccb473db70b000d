# A level that a fee's rounding admitted only in part was not taken

**Found by** the audit, in simulator seed 8200585. The developer took that for the check's mistake and loosened the check. A model-run reviewer showed on real processes that it was the router's:
an order for 83 filled nothing, and five orders of 19 or fewer with the same limit all filled. The check is as it was again.

**Cause.** Where a fee rounds to the nearest step, small fills can keep a limit that a larger one breaks. The planner dropped such a level, so as not to eat it in hundreds of children of one contract.

**Fix.** It takes the largest safe child if that has 16 contracts or more, and the rest in later rounds.

## Bites of under 16

Taking every bite, however small, was built and measured. These are `desk-peak`'s figures on seed 9101 alone, with `--set cluster.routers=1 --set market.updatesPerSec=20000 --set warmupSec=5 --set durationSec=10`.
Two runs of nearly the same code differ by 1.5% in surplus.

| Small bites are taken | Children for each parent | `fillShare` | `surplusCents` | `restingFillShare` |
|---|--:|--:|--:|--:|
| Never | 2.06 | 0.933 | 2.508 | 0.852 |
| If 32 are enough, as built | 2.26 | 0.938 | 2.548 | 0.861 |
| Always, but no resting child comes back for them | 4.24 | 0.941 | 2.564 | 0.858 |
| Always | 7.46 | 0.942 | 2.507 | 0.849 |

**Why the whole fix failed.** It sent 3.6 times the children for no more surplus, and the simulator charges nothing for the routers' work on them. Letting them go only while a venue has messages to spare changed nothing in the third row.
Bites of one contract are the usual case. An order that bites does not rest meanwhile, and a large `gtc` order would reach the cap on its fills and be cancelled.

## The bound, tried again

A sale of 128 fills whole in bites of 4, and a sale of 129 fills nothing. We call a level crumbs if it needs over 32 children of under 16 contracts.
Four ways to take crumbs were measured on the same seed and settings, one run each, from `99516011`. Every audit was clean.

| Crumbs are taken | Children for each parent | p99 to done, ms | p99.9 | `fillShare` | `surplusCents` |
|---|--:|--:|--:|--:|--:|
| Never, as built | 2.07 | 70 | 250 | 0.944 | 2.558 |
| Always | 4.53 | 73 | 352 | 0.950 | 2.463 |
| If the level's net price is within the limit | 2.87 | 68 | 300 | 0.941 | 2.529 |
| And always by an `ioc` order | 2.99 | 72 | 311 | 0.940 | 2.564 |
| The same, but no resting child comes back for them (`d26dd91c`, reverted) | 2.54 | 68 | 365 | 0.951 | 2.530 |

We expected `ioc` orders to be the cost. But in the second row the fourteen orders with most children were all `gtd`, with up to 1,600 each.
Even the last row costs a fifth more children, against a target of 2.1, and no gain in surplus shows. It also makes `limitToTake` untrue, since a tighter limit then takes the level too.
Two designs were not built. Giving every order 32 bites would only move the point at which it gives up. Sending the bites together would save time but no children.

The bound stays, since it is the documented rule. The manual of 0.4.0 says: "Where only a smaller child keeps the limit, a level is taken in several, if each can have 16 contracts or more, or if 32 are enough."
Its README also listed the bound among the known issues. The sentence was lost when the manual was shortened, and is back. None of the five promises is touched, the order ends as `listing-terms`, and its quote names the price and size that it left.

**What stays.** Until [0.6.0](u7-larger-order-fills-less.md), an order passed a level over if it needed more than 32 children of under 16 contracts there.
A round also sends what one bite leaves over to the next best price, and does not wait to bite again.

## A resting order, and a quote

**Found by** a model-run tester of the clients, on real processes. A `gtc` order of 5,000 never came back for 100,000 that it could take in bites of 16, and a quote of 83 said `no-liquidity`.

**Cause.** A resting child's place was weighed against one bite. The list of what was passed over ended at a level whose usual fee is past the limit, although a bite's is not.

**Fix.** A move weighs and claims all that the bites would take. The list goes as deep as the offer does.

**Tests.** `RoundedFeeTest`, of which one is expected to fail, and `PlannerTest.norDoesOneThatTakesALevelInBites`, which compares orders of up to 120 with a search, and must meet each kind of bite.
