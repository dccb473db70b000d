# Bounding the work of a standing crowd

## The problem
`standing-book` [collapsed in one real run of two](timings-after-the-redesign.md). We guessed that its jump was the cause, and that was wrong.
We ran seed 820701 again at `34b47bb2` with a sampling profiler, for 40 timed seconds on 14 cores of a busy machine.

The leader's thread was 93% full from the warm-up to the end. The jump changed little, and the burst of 500 orders at second 30 tipped it over: the p99 to done was 3,900 ms.
The busiest contracts' prices walk into their standing books all the time, so a crowd of resting orders is nearly always at the front. In the timed part, `gtc` orders sent 73,000 children and `ioc` orders 38,000.
No method stood out. Each child costs its commands in two ledgers, its reports and its notices, and planning was only about a quarter of the thread.

## Method
The counts come from a simulation of the scenario's 20 busiest contracts, which have 42% of its orders: 42,000 standing orders, 280 new ones a second, one router and 35 timed seconds.
So a loss of price here is over twice what the whole scenario would show. The table is of seed 41001, and its children leave out each standing order's first. Surplus differs by about 2% between runs of nearly the same code.

| | Stepped aside | Moved | Children | `surplusCents` | `fillShare` | `restingFillShare` |
|---|--:|--:|--:|--:|--:|--:|
| 0.4.0 | | | 130,000 | 2.07 | 0.843 | 0.923 |
| Older orders served first, and nobody kept aside | 45,000 | | 123,000 | 2.01 | 0.835 | 0.919 |
| With a rising price for moving a crowd, at 100 children a second | 11,000 | | 91,000 | 1.93 | 0.814 | 0.937 |
| With that, fewer plans, and the crowd kept to one venue (reverted) | 11,000 | 29,000 | 126,000 | 1.92 | 0.796 | 0.871 |
| With the price, fewer plans, and crumbs left to gather | 10,000 | 16,000 | 76,000 | 1.96 | 0.796 | 0.919 |

## The options
**A rising price for moving a crowd** (`AsidePrice`) was kept. Of the 45,000 children that stepped aside, 27,000 saved their takers under 8 cents each, and together only 7% of all that was saved.
The 1,250 requests for fewer than 16 children moved a tenth of them, and brought half of the savings. So small requests keep their price, and a crowd's doubles for each second by which the shard is ahead of its rate.
A hard budget would refuse the taker with most to gain as readily as any other. The rate was raised from 100 to 250 a second, since 100 cost two points of `fillShare` here. It was tuned on this scenario.

**Keeping the back of a crowd aside for 750 ms** was [an earlier answer](standing-book.md#making-the-work-follow-the-change) to the same churn. It saved a fifth of the moves, bounded nothing, and hid those orders from the market. It is gone.

**Keeping a crowd to one venue** should have left the other five to the desk's takers. But the crowd was then filled where it rested half as often, and had to move for the rest, which costs far more. It was committed and reverted.

**Fewer plans** were kept. An order that only waits to rest is no longer planned at each report, a decision drops the alarm that it no longer needs, and a busy contract's changes are gathered for up to 25 ms.
That pause had been useless before. It now costs no order its turn, since [a taker serves older orders first](bugs/new-order-takes-before-an-older-one.md). These three were not measured apart.

**Leaving crumbs** was kept. An order that had left its place took every refill, often of one or two contracts, and waited on every doubt. It now rests again once the offers would not have moved it.
After eight moves in a contract, a child moves between rounds only for half of its size. Plans fell from 320,000 in the fourth row to 179,000 in the last.

**Pacing by how full the thread is** was not built. The simulator charges nothing for work, so it would show a price that no busy router gets.

`StandingCrowdTest` counts the cancels that a stream of takers causes under a small crowd and a large one.

## Results
These are single runs of seed 820701 on real processes, each with the profiler on and on the same 14 cores of a busy machine. Every audit was clean.

| | p50 to done, ms | p99 | Refused | `fillShare` | `surplusCents` |
|---|--:|--:|--:|--:|--:|
| `34b47bb2` | 89 | 3,900 | 10 | 0.864 | 2.268 |
| With the changes above | 68 | 630 | 0 | 0.858 | 2.229 |
| `94f72d3d`, which also has a thread for sockets and fewer children | 39 | 318 | 0 | 0.881 | 2.262 |

**These runs did not collapse, but the target of 130 ms is missed.** The thread is still about 90% full. The burst's orders set the p99, and a third of the slowest of them sent no child at all.
They probably wait for size that moving orders hold, since an order may not end short while that could come free. We did not try to end that wait sooner.
`hot-contract` had a p99 of 106 ms in one such run (`f5a30706`, seed 61301), and of 115 in one with no profiler (the routing of `7e40f1c5`, seed 61302), against a target of 100.

These are paired simulated seeds, of 0.4.0 and then `94f72d3d`, with standard errors. The first three seeds of `standing-book` were also used for tuning.

| | Seeds | p99, ms | Surplus | `fillShare`, points | `orderFillShare`, points |
|---|---|--:|--:|--:|--:|
| `standing-book` | 41001 to 41004 | 746 → 97 | +0.3 ± 0.9% | +1.4 ± 0.2 | +0.8 ± 0.3 |
| `hot-contract` | 41001 to 41006 | 268 → 82 | +0.1 ± 0.6% | +0.9 ± 0.5 | +0.8 ± 0.4 |
| A crowd that we did not tune to | 61401 to 61403 | 861 → 155 | -3.3 ± 2.5% | -1.3 ± 0.8 | +0.9 ± 1.3 |

The last has 15,000 standing orders within 2 to 8 cents of the market on six contracts, four venues, and a burst of 1,500 sells. **It does not show that the price is kept.**
That row is from before the changes in `82d4f17d` and `8698a3a0`. With the routing of `7e40f1c5`, it lost 3.9 ± 4.2% of surplus and 2.0 ± 2.3 points of `fillShare`.
Before those two changes, three seeds of `standing-book` lost 1.1 ± 0.4% of surplus.

## Traced again
One run of seed 770101 at `b4ae77c6` had a p99 of 246 ms and a clean audit, with a profiler on twelve cores of a busy machine. The leader's thread was about 90% full throughout, and the p99 to an acknowledgement was 85 ms.
Venues' order sessions took 18% of it, committed entries 17%, deciding again 14%, new orders 12%, the feeds 10% and reviews of resting orders 8%. No design came of this.
