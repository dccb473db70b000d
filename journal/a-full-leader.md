# A full leader

## The problem

After [the leader was given less work](timings-after-less-work.md), its thread was still 97% busy in `big-night`'s first rush. The aim was to halve its cost for an order, since twice the load leaves about 110 µs.

**That aim was missed.** The cost is spread too thinly for any one cut to matter. Two kinds of stall were shortened, but the runs do not show that this lowered the tail. A shard of its own for the hot contract did.

## Where the thread's time goes

This is one real router with C0 alone, at 1,900 orders a second, of which 88% bought. The books were thin, so there was always a crowd. It has 24,392 samples, from a crowded machine.

| Work | % |
|---|--:|
| The ledger that is ahead of the log; two fifths of it is positions | 16 |
| The kernel, most of it to wake the venues, the API and the workers | 12.5 |
| Choosing what to take, in all plans | 6.6 |
| The rest of deciding: waits, queues, claims and explanations | 18 |
| Adopting results, and telling streams | 5.7 |
| Asking RocksDB whether a key is new | 3 |
| Late reports of finished orders | 2.3 |
| Encoding entries | 1.3 |
| The venues' lists of children | 1.3 |

The rest is FIX, gateways, feeds, admission and Raft. No Java method of ours has over 1.2% to itself. The thread allocated 54 KB for an order, and the audit trail's 66.
A profile with three routers looked the same. With 10,000 contracts, the passes over them added 2.6%.

**So a plan that cost nothing would save 7%, and no deciding at all a quarter.** Half the cost cannot be had on one thread. What is left to try is threads of their own for the log and the sockets.

## What was changed

| Change | What it gains by itself |
|---|---|
| [A crowd is served before a later order is planned](bugs/crowd-blocked-by-its-oldest.md), in one pass | Plans for an order fell from 2.08 to 1.90 in the simulated rush. |
| A crowd's queue is in arrays, not trees. Commands are counted once for each entry, and a few streams became loops. | Some 2 to 3% of the samples were in what this replaced. It was not timed. Two rushes kept their fingerprints. |
| `EvenPass` spreads the passes over the contracts across a second | By the profile, a pass over 10,000 contracts took about 30 ms, at a quarter to a half of the thread. It costs as much now, but evenly. |
| The collector has as many threads as the JVM chooses, and not four | With nine, the median pause in the runs below fell from 18 ms to 13. |

## Timed

These runs are of `big-night` up to 17 s, so with its first rush and without the leader's death, on 32 EPYC cores. **They were not audited.** "Before" is `b4903afd` without `EvenPass`.
"After" has it, the collector's threads and `-XX:TypeProfileMajorReceiverPercent=35`. No order was refused in any. Times are ms to done.

| Seed | Run | p99 of the first 16 s | The rush's p50 / p90 / p99 | Hot leader busy, % | Withheld, s |
|---|---|--:|--:|--:|--:|
| 670201 | Before | 96 | 30 / 62 / 107 | 98 | 13 |
| | After | 137 | 41 / 91 / 157 | 99 | 7 |
| 670202 | Before | 108 | 38 / 75 / 125 | 99 | 21 |
| | After | 90 | 30 / 59 / 100 | 98 | 9 |
| 670201 | After, with `cluster.ownShards=[C0]` | **82** | 24 / 49 / 88 | 94 | 2 |
| 670203 | The same, with the rates of orders, feeds, rivals and readers doubled, and the burst | **286** | 42 / 210 / 348 | 96 | 2 |

- **The two pairs disagree,** so they show no gain in the tail.
- On a shard of its own, the rush was within 10 ms of the simulated one, though the thread was hardly less busy. A thread with room spends it on smaller turns.
- At twice the load, C0's leader fell up to 320 ms behind and caught up within the rush. Another shard's leader was 95% busy too, so that load wants a fourth shared shard.

## What failed

**We expected the compiler to be at fault,** since a rush takes branches that the warm-up never took. It is not. The hot router threw away at most 10 optimised methods a second, and its optimiser was idle for two thirds of the rush or more.
These are unaudited runs of `big-night` through its first rush, on 32 EPYC cores, from which the host withheld 1 to 8 s. Each figure is the rush's p99 in ms.

| Routers' options | Seed 670101 | Seed 670102 |
|---|--:|--:|
| As they are | 131 | 109 |
| No traps for unseen branches | 150 | 133 |
| Four compilers, and methods offered to them eight times as often | 131 | 118 |

The same runs showed what does stop the thread: **each router's collector paused for 18 to 33 ms, about every 1.4 s.**

`-XX:TypeProfileMajorReceiverPercent=35` lets the optimiser inline calls on lists of several classes, whose dispatch is 4.7% of the thread. It saved about 4% of the simulator's CPU in three pairs of JVMs, which is about what two like JVMs differed by. The real runs above did not confirm it, so it is not set.

Not built, since each would save about 1% or less: joining the reads of the archive for one order's late reports, keeping a digest for orders' tags, and sparing a survey its `OrderWork`.

## The price

One quiet pair of real runs had filled 2.4 points less than 0.6.0, with 5% less surplus. That was chance. These are simulated rushes on C0 alone, against 0.6.0, with [levels' sizes tied to the seed](sure-size-in-crowds.md#measured).
They cover all timed `ioc` orders, and each ± is a standard error. Every audit was clean, and no order was refused.

| Rush | Seeds | The rules for crowds: fills, points; surplus, % | With the fix above | And one crumb for an order | Plans, 0.6.0 and now | p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| 10,000 buyers in 5 s | 8 | +0.3±0.4; +0.6±0.7 | +0.5±0.5; -0.9±1.5 | +0.9±0.9; +0.8±1.1 | 4.07; 1.87 | 111; 81 |
| 14,000 on both sides | 4 | +0.7±0.9; +0.4±0.9 | +0.3±0.6; +0.7±0.5 | +1.3±0.8; +1.8±1.4 | 4.08; 2.00 | 109; 86 |
| At twice the rate | 2 | +3.0±0.5; -1.3±0.2 | +6.8±2.7; +3.7±2.7 | +2.1±2.4; +0.2±2.3 | 6.65; 1.80 | 173; 84 |
| Beside one sick venue after another | 4 | +1.1±1.3; -1.6±2.9 | +2.0±1.0; -0.5±0.3 | +3.8±0.5; +3.4±0.9 | 8.61; 3.59 | 1,732; 1,685 |

A single pair can differ by 7% of surplus even so, and 0.6.0 itself filled 66 to 88% on different seeds.

## The tail with free CPU

The simulated rush has a p99 of about 81 ms. In two seeds before the rule for crumbs, the slowest 1% of orders took five rounds, against 1.2 for all. `breakdown` put 43% of their time down to other orders, 37% to trips and 10% to venues' late messages.
Their children mostly missed and were sent again, often to the venue whose trip takes 22 ms. [The earlier tries](sure-size-in-crowds.md#what-failed) at shortening that cost fills or price.
