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

## What 0.5.0 added
```sh
./crossvenue run scenarios/standing-book.yaml --out D --set durationSec=40 --seed 810811
```

On a quiet 32-core machine this got worse between 0.4.0 and 4826be20, and used 11% more CPU. `desk-peak.yaml` got no slower.

| seeds 810811, 810812 and 810813 | 0.4.0 | 4826be20 |
|---|--:|--:|
| p50 to a venue, ms | 11, 39, 17 | 121, 87, 45 |
| p99 to done, ms | 1,756, 4,698, 2,228 | 4,652, 5,062, 2,549 |
| Refused | 0, 0, 0 | 17, 17, 0 |

**Those runs have not been repeated since the changes below.** The profiles are single runs of seed 810811 with every process on nine cores, which is
too few for this scenario. They count the flight recorder's Java samples over 55 s of traffic, so a share of 1% of the leader's thread is about 20 samples.

### The cause was a read, and mostly not on the leader
The guess was that new work had filled the leader's shard thread. The largest cost was `limitToTake` (f2b38c01), which nobody had suspected. Each read of
a book searched for each level's limit, with 15 checks of the worst fill. The scenario reads 2,000 books a second, of about 180 levels each.
The HTTP threads do that work, or a shard's thread if the front is on another router.

| share of samples in that search | d085a8ea, a crowded machine | 86c03000, load average about 15 |
|---|--:|--:|
| All threads of the three routers | 48% | 2.5% |
| HTTP threads | 65% | 8% |
| Followers' shard threads | 38% | 0.2% |
| The leader's shard thread | 0.1% | 0% |

Two changes were made, and neither changes an answer.
- A limit depends only on the listing's rules, the side, the price and one of 16 sizes, so `TakingLimits` keeps them in tables. It agreed with the plain search on
  300,000 random levels. The first version shared a concurrent map, which `ArchitectureTest` forbids the core. Each merge now borrows a set of tables.
- `QueuePlaces` read a tree at each change of a watched level, and now does so only when a bound falls. The class had 4.6% and 7.6% of the leader's thread in two
  crowded runs before, and 1.9% in a calmer one after. It agreed with the earlier code on 1,200,000 random steps.

### The leader's shard thread now
These two runs followed one another, at a load average of about 15. Both passed the audit. An entry includes what it calls, so entries overlap.

| | 0.4.0 | 86c03000 |
|---|--:|--:|
| `Routing.decide` | 28.8% | 26.8% |
| Choosing which colleagues step aside (`Colleagues.choose`), for any caller | 23.6% | 27.3% |
| Within that, pricing each child in the way (`lossMicros`) | 16.0% | 18.0% |
| `Ledger.apply` | 17.7% | 15.9% |
| Book updates (`FeedQueue.apply`) | 14.4% | 13.2% |
| Reads (`ReplicaReads`) | 13.5% | 10.7% |
| Venues' reports (`Gateway.received`) | 12.4% | 10.9% |
| `Leader.submit` | 6.3% | 7.4% |
| The desk's tables (`Desk`) | 1.1% | 2.3% |
| Size ahead of colleagues (`QueuePlaces`) | | 1.9% |
| `ContractWatch`, and `CrossedListings` | | 1.8%, and 1.6% |
| Venues' lists (`MassStatus`) | 0.6% | 0.6% |
| Size passed over (`UnusedSize`) | 0.1% | 0.1% |
| The ordered cancel queue (`CancelBacklog`) | | 0.1% |
| The routers' CPU for each parent, µs | 7,227 | 7,560 |
| Refused, of 155,818 orders | 4,426 | 5,506 |

So the lists, the cancel queue and the sums of size passed over were wrong guesses. Lists cannot come every two seconds under such a book, since `ListPace` rests 1.25 ms for each open child.
The methods with most time of their own are look-ups: `StatusPoller.watch` 4.7%, `OwnLevels.at` 4.5%, `OwnLevels.indexOf` 3.4%, `RestingSizes.Reading.bookOf` 2.5% and `Ladder.fetch` 2.5%.

### Where to start
1. Repeat the quiet runs. The routers still used 5% more CPU than 0.4.0 in the pair above, and refused more.
2. `Colleagues.costMicros` visited every child in a taker's way, for each depth that it tried. That is [now changed](#making-the-work-follow-the-change).
3. So is `RestingSizes.of`, which scanned every contract's recent and pending children for each read of one book.
4. While the machine was crowded (a load average of about 130 when it was read), both versions broke the promise on ending: 0.4.0 had 9 `late-final`, and two runs of d085a8ea had 3 and 1. The printed cases were 18 to 27 s late.
   Their cause was not traced.

On Java 17.0.15, `%p` in a recording's file name is not expanded, so three routers overwrite one file. Give them a `repository` in `-XX:FlightRecorderOptions`, and keep its chunks before they exit.

## Making the work follow the change
A simulation of the whole scenario made 879,000 plans for 150,000 orders, and took over three minutes. So these trials used its 20 busiest contracts, with their share of the load:
42,000 standing orders, 280 new ones a second, a jump of 8 cents on all 20, a burst, one router and 8,000 updates a second. Figures are means of seeds 41001 to 41004.
Seeds differ widely. A change of under 10% in a count, or of under 3% in surplus, may be chance. Each row includes those above it.

| | Plans | Stepped aside | p99, ms | `surplusCents` | `restingFillShare` |
|---|--:|--:|--:|--:|--:|
| The first three changes below | 256,000 | 32,000 | 718 | 1.94 | 0.890 |
| Bounded doubts, and refills by their worth (5d74dd37) | 224,000 | 32,000 | 163 | 1.83 | 0.895 |
| The back of a crowd stays aside | 245,000 | 26,000 | 127 | 1.85 | 0.896 |
| Moves spare messages, and a pause between reviews | 242,000 | 28,000 | 117 | 1.83 | 0.894 |

Before them all, the first two seeds made 252,000 and 699,000 plans. In the first row they made 189,000 and 241,000.

- **A level keeps its loss** (`AsideLosses`), until an eighth of it has changed or for 25 ms. Pricing children fell from 44% of the samples in `Routing.decide` to 9%.
  An exact running sum was not built, since a child's loss also depends on the feed, its order and the clock.
- **A review plans each order at once.** It used to wake every order with free size for the same new size, before any had claimed it. By itself that saved 29% of the plans.
- **A taker that has passed wakes only the colleagues whose way is now clear.** It was not measured alone.
- **The back of a crowd stays aside.** Takers came every few milliseconds, and each moved the same children. Now only the first four return at once after a second taker.
  We expected that to remove most of the moves. It removed a fifth, at no cost in resting fills. The others show nothing to the market for 750 ms longer.
- **Moves spare messages.** After the jump, a new order waited up to 392 ms for a venue whose messages went to resting orders. A contract's ninth move between two rounds now needs messages to spare.
  The table's row had that rule for every move, which delayed a lone move under a new leader.
- **A pause of 10 ms after a fruitless review** saved no plans, and was removed.
- `RestingSizes` now keeps its changes by listing. It had 16% of the simulated leader's samples, and was not measured again.

On two fresh seeds, 41501 and 41502, the final code had a p99 of 118 ms, against 861 for 0.4.0. Its surplus was lower by 3 ± 7%, so **those runs do not show that the price is kept.** The table suggests that any loss came with its second row.

One run on real processes had only the first row's changes (1d5bece5, seed 419003, 40 s, 32 cores). A profiler was on, and the host withheld over two cores.
It collapsed after the jump, with 5 elections, 8,343 refusals and **3 `late-final`**. The leader's thread was about 80% full before the jump.
At its fullest, `Routing.decide` had 15% of it and `Colleagues.choose` 8%, beside Raft's `advance` with 20%, `Ledger.apply` with 14% and writing to sockets with 14%.
