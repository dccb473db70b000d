# Icebergs, slices and stops

## The problem
A model tried 0.6.0 as a desk would. A bid of 100,000 rested whole beside levels of 500. With no stops, a protective sell at 0.50 sold at once, at 0.59. Ten slices sent by hand in a rising market cost $450 over the first price, and the report showed no slippage.
A trader's own script can do all three, but it dies with its laptop, and a restart can send a slice twice.

## One order, one rule
| Option | Verdict |
|---|---|
| A service that sends ordinary orders | Not built. Each promise would need a second proof, for the sum of those orders. |
| The ledger works out the released size from the time | Not built. `Order.free()` has 19 uses, and all would need a clock, which can go back. |
| **A logged `Release` raises a stored size, and each intent is checked against it** | Chosen. Routing needed a few dozen lines, since `free()` now stops at the released size. |

The first plan had one bound, `reserved + child ≤ min(size, released, filled + display)`. That would keep an iceberg from taking more than its display. So there are two sizes: `free()` may take, and `toRest()` wants a place.
An iceberg whose display is full has nothing to rest. It is then as quiet as any resting order, and a standby indexes it ahead of a takeover.

The ledger works out each slice itself, from the entry's time, and gives no more however much the leader asks. It cannot check a trigger's price against the market, only against the stop.

## Messages
| Question | Chosen | Not chosen |
|---|---|---|
| When is an iceberg refilled? | Once half of it has filled: two children for each display | At each fill, which is a message for each contract at worst. When it is empty, which leaves nothing resting for a round trip. |
| Slices that never fill | Past 16 resting children, a new one must be a quarter of what rests. 300 slices make under 35 children. | A child for each, which is 28,800 for a slice a second over 8 hours. Cancelling and joining them, which costs their places. |

## Triggers
A stop's limit is usually marketable, so in the queue of resting orders each book change would have looked at it. Orders with nothing released are kept in a set of their own, which only a change of a book's state visits.

Stops are kept by price, and a book's change is compared with the nearest alone. Books already saw every level that goes. They now also see a side's first level, which is one more test of a word that was already loaded. A pass each second finds what changes no book, such as a barred listing.

A trigger cannot be undone, so each doubt holds it back:

- **The desk's own size.** The first idea was the displayed size less the desk's, as the limit on distance has it. That counts a new child as shown before it is, and so hides another firm's equal size. A level is now skipped only if it shows just the desk's size, with no claim in doubt.
- **Half a batch.** A maker's requote takes a level away and then puts one back.
- **A book that has never come.** The 2 s after a start run from when the standby is made, so a failover waits for nothing. A slow start can use them up before its feeds are dialled, so such a book is also awaited for 2 s from the election.

A killed venue's prices still count, because the stop is about the market and not about where the desk may trade.

**A closing stop beside a close at a profit** was nearly missed. The stop reserves nothing, so the other close holds the whole position, and the stop would have ended as `nothing-to-close` just when it was needed. A triggered stop now makes other closes give way, as an ordinary order does. [Three cases were still missed](bugs/closing-stops-beside-other-closes.md).

Over FIX the first reports repeated the user-defined tag 20120, and QuickFIX/J rejected them. They use TargetStrategyParameters instead.

FIX 4.4 has no ExecType for a trigger, so it is a Restated report. Every session must tell it at the same place among fills and replacements, and times cannot order those, so the order stores the version that triggered it.

## The audit
A bug was planted in the router for each of the three new checks, on one seed that passes without them:

| Planted | Found |
|---|---|
| One contract more may rest | 21 `display-exceeded` |
| Slices are 200 ms early | 25 `slice-early` |
| Only the first venue's book counts | 19 `stop-early` |

`stop-early` is weak by design. The trigger may have come at any time before the first child, and venues record only prices that stood for 100 ms. So it finds a stop that ignored a price, but not one that misread a moment.

The first `slice-early` failed 2 of 100 seeds, wrongly. A paused leader's child reached its venue after its successor had been told that it never could, and was rejected as too late. The check had counted it beside its replacement. It now counts a child that a venue rejected or lost only beside the fills of older children.
With 45% of `gtd` orders having each term, the next 120 seeds passed, with 34,167 orders.

## Measurements
The real processes shared 12 cores with other builds, at a load of 30 to 45. Nothing here is a timing on a quiet machine.

**10,000 stops that trigger together,** in one contract, on three routers and a still market. Times are ms from the call that moved the venue's book. All went oldest first, and the venue's record has each order's size once.

| Run | First trigger | Last trigger | Last order filled |
|---|--:|--:|--:|
| The first | 12 | 345 | 3,484 |
| The second | 12 | 196 | 3,163 |
| The third | 17 | 203 | 3,348 |
| Beside 100,000 other stops | 11 | 222 | 3,293 |
| The same, with the leader killed after 60 ms | 19 | 727 | 3,846 |

**100,000 waiting stops** beside `desk-peak`, with no burst, as `scenarios/waiting-stops.yaml` places them. Each is one run, with a clean audit.

| | Plain | With the stops |
|---|--:|--:|
| Simulated, 667 orders a second: p50 / p99 ms to done | 15.3 / 74.3 | 15.5 / 72.9 |
| Real, 200 orders a second: the same | 40 / 169 | 33 / 174 |
| The same runs: % of the leader's time that it computed | 48 | 49 |

Two more real runs with the stops collapsed, and each had been disturbed. One at 667 orders a second ran beside a compile and two simulations: its leader waited for a core 73% of the time, and its p99 was 55 s. The plain run before it, without those, had 920 ms.
The other, at 200, stalled for just the 15 s in which Flight Recorder ran in all three routers, and had a p99 of 16 s. The package `release` had 10 of the leader's 241 samples there.
[Later runs](#why-the-runs-collapsed) found a likelier cause.

**Work that grew with the waiting stops.** Each revision of the desk, and each change of a book's state, had the leader decide for every waiting stop, though nothing could come of it. Those walks now pass such a stop by, unless its contract has closed.
These are ms of the leader's thread with 100,000 stops in one contract and scripted venues, as the median of five warm rounds of each:

| | Deciding for each | Passing them by |
|---|--:|--:|
| One revision of the desk | 156 | 24 |
| A venue halts and resumes | 339 | 69 |

A desk that saves results every second would thus have spent a sixth of its leader on stops that did nothing. That does not explain the two collapses, since `desk-peak` does not edit the desk.
By reading alone: a standby indexes a waiting stop once, a book's change looks only at the nearest, and the pass each second grows with the contracts and not with the stops. A snapshot holds each stop, as it does any open order.

## On quiet cores
These are three alternating pairs at `0c5d8f96`, on a machine with 32 AMD EPYC cores that ran nothing else. All six audits were clean.

```sh
./crossvenue run scenarios/desk-peak.yaml --set durationSec=30 --seed 723011
./crossvenue run scenarios/waiting-stops.yaml --set durationSec=30 --seed 723011
```

Times are ms to done. A span in bold is one in which stops sent their first children. "Withheld" is how long the cores waited for the host's.

| Seed | | p50 / p99 | p99 of each 10 s | Stops that traded | Refused | Withheld, s |
|---|---|--:|--:|--:|--:|--:|
| 723011 | Plain | 188 / 5,499 | 6,938 / 586 / 323 | | 15 | 634 |
| | Stops | 19.7 / 104 | **130** / 79 / **84** | 1,016 | 0 | 23 |
| 723012 | Plain | 18.6 / 79 | 79 / 77 / 84 | | 0 | 1 |
| | Stops | 20.0 / 137 | 86 / **123** / **181** | 3,035 | 0 | 0 |
| 723013 | Plain | 18.4 / 77 | 86 / 72 / 74 | | 0 | 1 |
| | Stops | 21.9 / 148 | 81 / **191** / **132** | 5,144 | 0 | 16 |

The first plain run was disturbed, and shows nothing.

**The scenario's p99 misses the target of 10%, by 72% and 92% in the two good pairs.** The wrong guess was that its stops wait. The busiest contracts wander 20 cents in under a minute, and every stop at a price then trades at once.
In the three spans where all did wait, the p99 was 79, 86 and 81 ms, against 72 to 86 in the six plain spans. The two that have a good partner were 9% above it and 6% below it.
So waiting seemed to cost little, on thin evidence. [Later runs](#stops-that-all-wait) measured it by itself.

**10,000 stops that trigger together** were measured again, on three routers, six venues and 12 cores, in three contracts in turn. Times are ms from the call that moved the book, and all went oldest first.

| | First trigger | Last trigger |
|---|--:|--:|
| The venue's `partialFill` fault soon emptied the book | 25, 23, 24 | 356, 235, 241 |
| Without that fault, and all 10,000 filled | 26, 21, 22 | 688, 255, 196 |
| The same, on cores shared with builds at a load of 105. The third contract ran out of time. | 60, 52 | 3,028, 1,847 |

So the target of a second is met, unless the routers are starved of CPU.

## Stops that all wait
The target is for stops that wait, and no run above had only those. These put each stop as far from the market as the load allows, so nearly all are at 0.01 or 0.99.
A contract can still wander there. We replayed the fair prices of seeds 770101 to 770130, and took the three with the fewest stops in contracts that come near a bound. No run was repeated or left out.

```sh
./crossvenue run scenarios/desk-peak.yaml --set durationSec=30 --seed 770104
./crossvenue run scenarios/waiting-stops.yaml --set durationSec=30 --seed 770104 --set 'standing.stopReach=["0.90","0.98"]'
```

The two runs of a seed did not alternate. They ran side by side on 16 EPYC cores each, with their timed parts together, so that a busy host would disturb both alike. They shared one disk, and changed halves with each seed.
The code was `2422821f`. All six audits were clean, nothing was refused, and **no stop traded.**

| Seed | Withheld, s | Plain: p50 / p99 | With 100,000 stops | The p99's change | p99 of each 10 s: plain; with stops | Surplus, cents |
|---|--:|--:|--:|--:|---|--:|
| 770104 | **56** | 20.4 / 80.1 | 20.2 / 83.6 | +4% | 79, 80, 87; 81, 85, 85 | 2.346 and 2.350 |
| 770107 | **423** | 30.5 / 114.6 | 29.9 / 111.2 | −3% | 120, 126, 94; 119, 122, 82 | 2.424 and 2.417 |
| 770118 | 1 | 19.0 / 86.6 | 19.0 / 82.3 | −5% | 88, 86, 86; 84, 83, 81 | 2.441 and 2.449 |

**Waiting stops meet the target of 10%,** and no code was changed for it. Only the last pair was quiet, and the second says little.
These stops have few distinct prices, and none is near the market. The three spans above in which the scenario's own stops all waited agree with them.
The scenario as it stands still has a p99 of 137 to 148 ms, because thousands of its stops trade. That is more orders, and not a cost of waiting.

## Why the runs collapsed
It can still happen. With seed 723001, on 12 cores of a busy host, the leader's thread was 93% busy at the ordinary rate. C0 then fell to its floor, where all its sell stops had been clamped to 0.01.
About 6,000 of them sent children within four seconds, which is over twice the scenario's whole rate on top of it. For about 10 s new orders took seconds, and 1,542 were refused. The desk then recovered by itself, with no election and a clean audit.

So it is an ordinary overload, by orders that were admitted long before and cannot be refused. The plain run above collapsed in the same way with no stop, when its host withheld CPU.
Collections paused the routers for under 0.8 s each in 103 s. A profile of the same seed in the simulator has the package `release` at about 6% of the samples in the leader's code, most of it for entering and cancelling the stops.
The two earlier collapses were not examined for triggers.

**Not fixed.** We looked for a way to let triggered stops give way to new orders. None was built, so what follows is arithmetic and not a measurement.
That leader had 7% of its time to spare, and 6,000 stops are about 9 s of its work.

| Triggered stops could | Why not |
|---|---|
| Take turns with new orders | The work is the same. The stops would take twice as long, and about half of the new orders would be refused for all that time. |
| Use only the time that is left over | Nothing would be refused, but the last stop would wait about two minutes in a falling market, while later orders took its prices. |
| Be paced by their unfinished children, as expiries are | To release 10,000 in a second, the pace must allow over ten times what that leader could route. |

A refused order's trader hears of it and can decide again. A stop's trader was promised the trade, and may be away. So the stops keep their place, and what is left is to make each order cheaper for the leader.
