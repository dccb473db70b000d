# Work that grew with the standing book

## The problem
The benchmarks had only short-lived orders. `standing-book.yaml` keeps 100,000 resting, with limits on and 2,200 reads a second.
It was run twice on real processes, before and after the changes below, with the same seed:

```sh
./crossvenue run scenarios/standing-book.yaml --out D --seed 4101 --router-heap 2g --router-cores 4
```

Both runs had the flight recorder on. **The 32-core machine was shared and oversubscribed,** and other work ran on the routers' cores: the
load average was 34 to 49 before and 40 to 70 after. They are single runs, and the second build also had unrelated changes. They show where the
time goes. They do not show what a quiet machine would do.

| | before | after |
|---|--:|--:|
| Refused, of 175,582 orders | 68,716 | 8,334 |
| Of those, while the standing orders were placed and for 5 s more | 22,471 | 0 |
| Timed parents acknowledged each second, of 675 | 257 | 613 |
| p50 / p99 to acknowledgement, ms | 82 / 872 | 38 / 223 |
| p50 to done, ms (a refused order lasts until the run's end) | 44,215 | 88 |
| Longest gap in acknowledgements, ms | 2,091 | 190 |
| Changes of leader before the time was over | 4 | 0 |
| Changes of leader after it, until the routers were stopped | 2 | 6 |
| Reads that failed, of about 165,000 | 102,613 | 103,378 |
| Audit | clean | **51,503 `late-final`, 32 `not-final`** |

**The target is missed, and the second run broke the promise on ending.** Its 78,000 open orders were all cancelled at once when the time was over.
The leader stalled and lost the lead. Each successor then took 1.5 to 4.7 s to reach the venues, or lost the lead first, and the cancels
took over 35 s. In the first run they took 10 s, with two changes of leader among them and less load on the machine. No other kind of violation was found.

## What was found and removed
Shares are of the leader's shard thread in the first run.

| scan | share | now |
|---|--:|---|
| A level's own children, at each book change and each offer | 30% | `OwnSizes` keeps each level's sum, and its children by size. |
| A trader's orders, at each submit under a position limit | 15% (60% of a follower's) | `Exposure` keeps sums for each trader and contract. |
| Every resting order, four times a second | 15% | Only those with size at no venue are visited. |
| A trader's orders, sorted for each page and each catch-up | | `SortedOrders`, built when first read, so followers do not keep them. |
| A venue's claims, at each child's end and each level | | `VenueClaims` has them by owner, price and end. |
| A timer for each `gtd` order | | `Expiries` has one. |
| Every open order, at each desk change and health check | | Only for a new kill switch or a replaced listing; only children that wait for an answer. |

The scans are the indexes' referees in `StandingStateTest` and `ClaimsTest`. No command changed its meaning.

Jobs that must visit many orders take 250 steps a millisecond, in turns (`SlicedJobs`). A review of a contract's queue starts again at each book
change, so that the boldest orders get new size first. That alone would starve the end of a long queue, so the quarter-second round has a second walk, which runs to its end.

## A wrong guess
In the first run, new leaders went silent while they inherited the book, so inheriting was cut into slices of 1,000 orders. That
made it slower: feeds were watched between slices, and inherited children were counted as unanswered before any venue was logged on. Slices are now
5,000, and both of those start last.

A third run, on seed 8801 at a load average of about 50, had that change. It refused nothing and passed the audit, with a p99 to done of 602 ms
and no gap over 87 ms. Its median read took 35 s, so the target is still missed.

## What is left
- The leader's thread was still full in the second run. Reviews took 21% of it: each contract with a resting order prices six books on both sides four times a second.
  Looking up the desk's own level at each book change took 11%, and encoding 10%, mostly of whole orders for fronts. Reads share that thread.
- Cancelling a whole book at once, and failing over with one, as above. Copying the ledger for a new leader is still one step.
- A desk, trader or contract kill switch stops all its orders in one command. Slices need a new command, because old entries must replay as they did.
- These still visit every open order or child in one turn: a snapshot, a venue's disconnection, the first part of its logon, and the check before a contract is saved.
- A walk's step is bounded, but an order's own children and fills are still summed at each change to it.
