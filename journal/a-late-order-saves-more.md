# A late order can save more

## The problem

[Four quiet pairs of four](timings-with-wire-threads.md#where-the-surplus-differs) on `big-night` had 2 to 5% less surplus than 0.6.0, while simulated pairs lost nothing. In the last, with seed 760103, the first rush on C0 filled 58.7% and saved 1.135 cents. 0.6.0 filled 79.5% and saved 2.025, with a median of 1,151 ms to done.
We guessed that 0.6.0 gained by being late while the books refilled. The other explanation was a fault that only a real, full leader shows.

**Lateness explains that pair's surplus, and an equally prompt 0.6.0 does no better than the current code.** Half of the guess was wrong, though: the gain came from a fall in the price, and hardly from refills. No routing was changed.

The current code is `bc7b539a` throughout. A cell has the filled share in % and the surplus in cents, for the `ioc` orders on C0 that were due in the rush. Every run's audit was clean, and the one exception is under [What failed](#what-failed).

## The same rush, on time and late

These runs keep that seed's orders on C0 and its fair prices, on one simulated router. Temporary edits of the lab, the same for both versions, did the following:

- They dropped the other contracts' orders, and most of the warm-up.
- **Late** sends each order after a delay that grows to 2.3 s over the rush, with its limit unchanged. That gives 0.6.0's median. The delay then shrinks, so the orders stay in sequence.
- **Slow turns** rests the shard's thread for 5 ms after each turn, as a stand-in for a full leader.
- A level's size followed from its venue and its price. Each row is the mean of three such sets of books.

| | 0.6.0 | Now |
|---|--:|--:|
| On time | 82.1; 1.514 | 81.5; 1.536 |
| Late | 82.8; **2.257** | 82.1; **2.195** |
| Slow turns | 77.3; 1.459 | 76.6; 1.454 |

**Lateness raises either version's surplus by over 40%, and its fills by under a point.** Slow turns cost both versions the same five points.

With the venues' own random sizes, the runs come close to the real pair:

| | 0.6.0 | Now |
|---|--:|--:|
| Simulated on time, two runs | 67.1; 1.191 and 78.1; 1.338 | 70.1; 1.324 and 71.2; 1.199 |
| Simulated late | 78.1; 2.214 | 75.0; 1.917 and 75.1; 2.093 |
| The real pair, in which only 0.6.0 was late | 79.5; 2.025 | 58.7; 1.135 |

In this seed the fair price falls by about five cents just after the rush. A buyer's limit is set when the order is due, and surplus is measured against that limit. So an order that is held past the fall seems to have been routed well.
By the second in which they were due, 0.6.0's orders saved 1.17, 1.08, 1.05, 1.25 and 1.39 cents on time, and 1.30, 1.77, 1.21, **2.40 and 4.36** when late.

### The filled share is mostly the luck of the books

A level's size is drawn from a stream that the desk's own trades disturb, and it is not drawn again while the level is being taken. A few dozen draws therefore decide a whole rush.
With all of `big-night` simulated through that rush, the pair came out the other way round: 0.6.0 had 68.9; 1.242, and the current code had 84.0; 1.572.

Both real runs of the current code filled less than its three prompt simulations, at 58.7 and 56.8%. Slow turns account for about five points of that. We have not shown that the rest is chance.

## Pairs with less noise

Each ± is a standard error. "Larger orders" keeps a quarter of the orders at four times the size, so that the demand is the same and 0.6.0 can nearly keep up on real processes.
In the first three rows, the spreads were tied to the set of books as well. The last two have two contracts, and six bursts of larger orders on alternate sides. Their figures cover all timed orders, with seeds from 790031.

| Traffic | Pairs | Change in fills, points | Change in surplus, % |
|---|--:|--:|--:|
| That rush, simulated | 8 | +0.2 ± 0.8 | -0.1 ± 1.6 |
| That rush with larger orders, simulated | 8 | -0.3 ± 0.4 | -0.4 ± 0.9 |
| That rush, simulated late | 2 | +0.6 ± 0.4 | +0.6 ± 3.2 |
| Six bursts, simulated | 8 | -0.1 ± 0.3 | +0.4 ± 0.6 |
| Six bursts, on real processes | 3 | +2.6 ± 0.8 | +2.3 ± 0.6 |

The real pairs ran side by side, each with one router on six Xeon cores. 0.6.0's p99 was 166 to 494 ms there, against 92 to 148, so it was not quite as prompt.

Four earlier pairs had C0 alone with the venues' own sizes. Their rushes filled 3.6 to 10.5 points more than with 0.6.0, and their surplus changed by +6, +22, +15 and -7%.

**Only one of the four real pairs that lost was replayed.** 0.6.0 had a p99 of seconds in the others too, but we did not look at their prices. A pair of `big-night` runs cannot judge a bound of 1%.

## What failed

- **Starving the real leader did not give a late run.** A busy loop shared its core from before the rush, and by its weight left it about 61% in one run and 50% in another. The leader refused 9,977 and 10,961 orders, so the prices say nothing. The host withheld 1 s from each.
  Almost no order on C0 from the rush's third second filled. By the code, a rush that outgrows its queue becomes a flood, and the queue is then cut to 128 orders at once. Refusing only the excess might save up to 6,000 of them. That was not tried.
- **Repeating the real pair did not work either.** The host withheld 404 s from 0.6.0, which refused 10,824 orders. The current code had 56.8; 1.075, with 20 s withheld and a p99 of 155 ms over 17 s.
- **At the full rate on six cores,** 0.6.0 refused so much that it filled 35.5%. The current code ran 355 ms late at the median, and had 83.6; 2.137. On time in the simulator, the same sizes gave it 90.3; 1.828.
- **Larger orders first seemed to show a loss.** With only the sizes tied, three simulated pairs changed the surplus by -10, +5 and -11%, and two real ones by 0 and -7%. The spreads still depended on the desk's traffic. Once they were tied too, the loss was gone. With the rules for crowds turned off, six of those pairs gave -0.6 ± 1.4%.
- One pair was started twice into the same folders, so its records were mixed and failed the audit. It was run again alone, and was clean.

## The hot leader, once more

This is the leader among three real routers on 12 Xeon cores, with C0 alone at 1,900 orders a second, of which 88% bought. It has 12,677 samples. The rows overlap.

| Work | % | Why it was not cut |
|---|--:|---|
| The ledger that is ahead of the log | 18.7 | It cannot move, and no method in it stands out. |
| Plans and surveys | 13.1 | The same |
| Hash maps and trees | 12.3 | The largest caller has 0.5. |
| The kernel | 10.4 | Over half is Raft's writes. |
| Adopting results | 7.0 | [A thread of its own](wire-thread.md#what-could-move) would cost nearly as much. |
| Dispatching calls on interfaces | 5.4 | The largest caller has 0.3. |
| Asking RocksDB whether a key is new | 3.1 | The wire thread could also look up a FIX order's second key. We estimate 1 point for that. |
| Telling followers of a commit in a write of its own | 2.7 | It could ride with the next entry, but their streams would then hear later. |
| Late reports of finished orders | 1.8 | They may tell of a correction or a stray child. |
| Checking the venues' lists of children | 1.6 | This is how lost history is noticed. |

**Nothing was cut.** The cuts that change no decision and no timing add up to about 2%, and a real run cannot measure so little. The doubled rush needs about a fifth.

## Targets

Two more runs timed 42 s on 32 EPYC cores. Neither alternated with 0.6.0.

| Scenario and seed | To done: p50 / p99 / p99.9, ms | Refused | Filled, %; surplus, cents | Withheld, s |
|---|--:|--:|--:|--:|
| `big-night` with C0 reserved, 790102 | 20 / **81** / 186 | 0 | 95.3; 2.561 | 1 |
| `big-night-doubled`, 790101 | 27 / **630** / 1,279 | 1 | 88.3; 2.353 | 9 |

The doubled night's p99 was 89 ms in the calm, 969 in the first rush and 452 in the second. C0's leader was idle for 4% of the first rush, and its queue was 98% of the slowest orders' time.

The two designs for each miss are [one leaner thread and a wire thread](wire-thread.md#timed). Times are the p99 to done in ms.

| | 0.6.0 | Target | Now | Verdict | One thread; wire thread |
|---|--:|--:|--:|---|---|
| `big-night` | 2,837 and 3,063 on a quiet host | 120, none refused | [92 and 94 on a quiet host](timings-with-wire-threads.md). All six runs have a median of 364, and the worst refused 8,868. | Met on a quiet host, and **missed** over all six | 96; 90 |
| With C0 reserved | | 100 | 81, and 183 on a disturbed host | Met in the one quiet run | 99; 81, on different seeds |
| `hot-shard` | Over 4,000 | 90 | 96 | **Missed** | 95; 96 |
| Doubled | | 250, none refused | 630, and 1 refused | **Missed** | 8,637 refused; 5,421. The 630 came after [fronts learned to wait](wire-thread.md#a-rush-that-was-refused-for-no-need). |
| Plans for an order in the rush, simulated | 4.1; doubled 6.7 | 2.1 | [1.9; 1.8](a-full-leader.md#the-price) | Met | |
| Surplus over eight simulated pairs of `hot-shard` | | Within 1% | [+0.2 ± 0.5%](timings-with-wire-threads.md#simulated-pairs) | Met | |
| Fills over the same pairs | | Within a point | +0.9 ± 1.0 | Met | |
