# The peak, near the limit of its price rule

## The problem
After [one crumb](one-crumb.md), `desk-peak`'s p99 was 79 to 84 ms on real processes, against a target of 78. `hot-contract` and `standing-book` had not been timed.
**No further rule of routing shortened the peak.** Eight designs were simulated, and all were reverted. One other change was kept, which [spreads a standing book](bugs/standing-book-on-one-venue.md) over the venues.

## Real processes
`097e3ba2` took turns with 0.6.0 (`4ab8474e`) on 32 AMD EPYC cores, with 30 timed seconds, which leaves out `desk-peak`'s burst. No run was repeated or left out, every audit was clean, and no order was refused.
Times are in ms. "Withheld" is how long the cores waited for the host's.

| Seed | Code | p50 / p99 / p99.9 | Filled, % | Surplus, cents | Children | Messages | Withheld, s |
|---|---|--:|--:|--:|--:|--:|--:|
| 680201 | 0.6.0 | 21.5 / 99.4 / 457 | 95.4 | 2.432 | 2.92 | 3.79 | 1 |
| | Now | 18.7 / 79.9 / 467 | 94.9 | 2.430 | 2.08 | 2.67 | 1 |
| 680202 | 0.6.0 | 20.5 / 95.0 / 430 | 94.5 | 2.453 | 3.01 | 3.97 | 1 |
| | Now | 18.8 / 77.4 / 499.7 | 95.0 | 2.471 | 2.05 | 2.66 | **19** |
| 680203 | 0.6.0 | 21.3 / 96.7 / 469 | 94.3 | 2.480 | 2.90 | 3.78 | 6 |
| | Now | 18.8 / 80.3 / 540 | 94.0 | 2.466 | 2.14 | 2.74 | **11**, with the next two |
| `hot-contract`, 680211 | Now | 22.0 / 93.8 / 452 | 90.7 | 2.315 | 2.13 | | |
| `standing-book`, 680212 | Now | 22.6 / 149 / 522 | 92.8 | 2.484 | 2.12 | | |

The last two are single runs, side by side on 12 and 20 of the cores, with no run of 0.6.0.

## Targets

| | 0.6.0 | Target | Now: median (worst) | | Designs that lost |
|---|--:|--:|--:|---|---|
| `desk-peak`: p99 | 96.7 | 78 | 79.9 (80.3) | **Missed** | Chasing; no doubts; [three earlier ones](shorter-peak.md#fewer-rounds-what-failed) |
| p99.9 | 457 | 500 | 499.7 (540) | Met, with no margin | |
| Children | 2.92 | 2.05 | 2.08 (2.14) | **Missed** | Fewer moves; more gathering |
| Messages | 3.79 | 2.7 | 2.67 (2.74) | Met | |
| `hot-contract` | Not timed | 95 | 93.8 | Met in one run | |
| `standing-book`, over the peak's | Not timed | 1.3 | 1.87 in one run | **Missed** | No doubts; acting on doubts |
| `price-run`, simulated | 527 | 430 | [403](broken-feed-probe.md), not run again | Met | |

The price was kept. These are paired simulated seeds of the same routing, ± a standard error, with one router and 20,000 updates a second. Every audit was clean.

| Against 0.6.0 | p99, ms | `fillShare`, points | Surplus, % | Children | Messages |
|---|--:|--:|--:|--:|--:|
| `desk-peak`, 681001 to 681012 | 76.8, -6.9 ± 1.9 | -0.18 ± 0.18 | -0.1 ± 0.3 | 3.03 to 2.00 | 4.06 to 2.60 |
| `sick-venue`, 682001 to 682004 | 3,503, +61 ± 160 | -0.30 ± 0.27 | +0.4 ± 0.4 | 3.22 to 2.20 | 4.31 to 2.85 |

All the simulations on this page left out the second ledger's check, which took half of their time. Forty campaign seeds passed with it.

## What is left in the tail
We read the children of the 116 orders in one simulated run that took 66 to 110 ms. The commonest kind misses two or three times in one of the busiest contracts, on the venues whose feeds are 20 and 40 ms late.
A price that has moved leaves those venues looking cheapest, so the order is sent there, and each try costs up to 25 ms. Such a price is sometimes still there, so passing it over, or reaching past it, would pay more to save time. The manual forbids that unless the trader asks.
The rest meet a reject, a late or lost reply, a colleague or a doubt, or wait for refills.

## The designs
Trials had 25 timed seconds, a burst of 250 orders, and syncs of 1.2 ms, like a real one's. The unchanged code has a p99 of 75.6 ms, 2.02 children and 2.63 messages. Every audit was clean.

| Design (seeds) | Commit | p99, ms | Children | Messages | Why it lost |
|---|---|--:|--:|--:|---|
| Chasing: after a miss in a moving market, middling venues go last (4) | `a54277d9` | +0.7 ± 1.4 | +0.03 | +0.01 | No gain |
| Resting on nearer venues (4) | `d53ece82` | +1.1 ± 0.2 | +0.06 | +0.09 | No gain |
| More gathering: of any refill smaller than what the order lacks (4) | `acdfee3e` | +1.1 ± 0.5 | 0.00 | -0.01 | No gain |
| Fewer moves: only for an eighth of a resting child (6) | `a6293e7e` | +0.9 ± 1.2 | **-0.07** | -0.11 | Resting orders filled 1.8 ± 0.6 points less |
| No doubts: a child goes at once for the likely size (12) | `a5a16afc` | -0.7 ± 0.5 | 0.00 | -0.01 | Pays more beside a colleague |
| Queries after one usual trip, without `QueryPace` (6) | `5d0ad840` | +1.5 ± 0.6 | +0.02 | -0.04 | Slower |
| No refills while a far venue answers (6) | `162ad1a3` | 0.0 ± 2.0 | +0.01 | 0.00 | See below |

Fewer moves would meet the target for children, at a cost that the issue's test of price does not see. We did not take it.

**Doubts matter in a standing book.** Without them its simulated p99 fell by 12 ± 7 ms on two seeds. But 26 of 186 cases that test prices and waits then fail, and in several an order buys at 0.58 while 0.50 is there.
The eighth design (`667415c7`) acts as if doubtful size were there, wherever a child is quicker than the feed. It ran on four seeds of the book's 20 busiest contracts.
The p99 of 119 ms fell by 9 ± 6, for 0.11 more messages and 1.6 ± 0.8% less surplus. All four runs failed the audit, since the ledger refused some children, probably those that joined two legs into one too large for the limit.
Doing so only where no colleague is in the way gained nothing (+5 ± 7 ms), and two of its runs failed in the same way.

## What could go
None of the five mechanisms that the study doubted was deleted, and the exact rules still take more than a page.

- `QueryPace` is worth 1.5 ms against the plainest rule, and it is what bounds the queries for each child. A fixed goal was not tried again.
- Taking refills while a far venue answers earns nothing at the peak. But `price-run` filled [0.5 and 0.8 points less](shorter-peak.md#what-could-go) without it, which is all that the price may lose.
- `MoveHolds`, `ReservedPrices` and `splitWithRounding` each [keep a promise](shorter-peak.md#what-could-go).

`Routing` was split into itself, `OldestFirst` and `PlanRunner`, and `MessageScheduler` into itself, `MessageBudget` and `QueryQueues`. That makes four more files, each with one job.

## The cost of a round
These are medians in ms, over the `ioc` orders whose first child went to birch. The last two columns include its reply's trip of 1 ms.

| | From due to the first child | From its end to the next child | From its end to the trader's hearing |
|---|--:|--:|--:|
| Simulated, with one router | 0.4 | 2.1 | 2.6 |
| 0.6.0 | 2.3 | 3.8 | 5.3 |
| Now | 1.8 | 3.4 | 4.5 |

A real round costs 1.3 ms more than a simulated one, and an end 1.9. Four rounds and an end make 7 ms, which is most of the gap from 70 to 80.
A [bare synced commit](router-time.md) takes 0.7 ms, so perfect wake-ups could save about 1 ms a round. Nothing here cut them: the gain over 0.6.0 is from other work.

## The standing book
Spreading it ended the simulated `late-final` at seed 9001, and seed 9002 passes too. Their p99s are 107 and 95 ms, and were 99 at seed 9001 before, so the spread is not shown to save time. Three seeds of `hot-contract` simulate at 75.

The real run refused nothing and ended every order. Outside the 5 s of its jump in prices, its p99 was 96 to 124 ms, which is about the simulated figure. **In those 5 s it was 270 ms.**
The p99 to a venue was 45 ms, against 8 at the peak. We suspect that the leader is full after the jump, but took no profile of a real one. A simulated leader's has no method above 2%.
The earlier run that left 33,857 orders unended had one core for each router. It was not repeated.

## A first test of the rules
- A child at a broken feed's last price was [counted as a wait](bugs/paid-to-avoid-a-probe.md) by `payForSpeed`.
- `BestPriceTest` once saw `venue-busy` where it expected `too-slow`. That follows if both venues were busy when the order arrived, since an explanation lists only what the first round passed over. `PayForSpeedTest` now has that case, and the manual says so. The failed run itself could not be replayed.
