# Where the surplus went

## The problem
`standing-book` [lost 3.1% of surplus](timings-after-the-redesigns-fixes.md) against 0.4.0 on real processes. The simulated `big-night` [lost 9%](price-against-0.4.0.md), and two markets that we had not tuned to also failed the guard on price.
The losses are real. Most of the surplus is what 0.4.0 won by being slow. One part was a flaw in the wait for refills, which `450e2265` fixes. **All four still miss the guard.**

## Method
We compared each order with itself in the other version, and rebuilt each contract's fair price from the seed. A fill's *luck* is its size times how far that price had moved in its favour since the submit.
Luck is a free option: a stuck order gains the whole of a move in its favour, and its limit cuts off a move against it. The figure leaves out those losses, so it is an upper bound on what the delay won.

Chance first hid everything, because the desk's trades shift the venues' random draws. One order of 150,000 met other books and moved a run's surplus by 3.5%.
For these trials only, each contract drew its spreads and sizes from streams of its own, and levels kept their usual sizes. The real run of 0.4.0 was made before that, so the real rows are noisier.

*Three contracts* is `standing-book`'s three busiest with their share of its load, its jump and its burst, for 20 s. *The crowd* and *ten times the sizes* are the untuned markets of [standing crowds](standing-crowds.md#results) and of [refills](waiting-for-refills.md#a-wait-with-no-cap-in-the-desks-own-units).

## Which orders lose
Figures are changes from 0.4.0, in per cent of its `ioc` orders' surplus. All but the first two rows are simulated.

| Run | Code | Surplus | Luck | Where |
|---|---|--:|--:|---|
| `standing-book`, real, 12 cores, seed 930812 | Before | -4.3 | -3.6 | -3.3 is on the two busiest contracts. |
| | After | -3.6 | -3.1 | |
| Three contracts, seeds 1 to 3 | Before | -7.3 | -6.0 | -6.9 is on the busiest. Resting orders gain 6.2, which `surplusCents` leaves out. |
| | After | -3.0 | -3.5 | |
| The crowd, 61401 to 61403 | Before | -0.9 | -3.9 | These runs also predate the separate streams. Resting orders gain 4.6. |
| The crowd, 71401 to 71403 | After | -4.0 | -3.3 | Standing orders gain on two seeds and lose 30 on the third, which was not traced. |
| `big-night`, 41001 | After | -12.1 | -14.5 | -12.8 is on orders that 0.4.0 kept for over a second. |
| `big-night`, 41003 | After | -9.3 | -14.3 | -9.6 is on such orders. |

Those two seeds of `big-night` were chosen because the price falls during their rush. Three others of the rush alone gave +6, +21 and -25%, and filled 21 points more.

## Two suspects
We switched each off on the three contracts, before the fix.

| Switched off | Surplus, % | Luck | p99, ms (was 110) | Verdict |
|---|--:|--:|--:|---|
| The rising price of moving a crowd aside | +5.3 | +4.1 | 213 | Our first guess was wrong: this mostly buys back luck, with time. |
| Older resting orders are offered size first | +6.1 | +2.5 | 115 | This is a cause. But 0.4.0's newer orders [took that size out of turn](bugs/new-order-takes-before-an-older-one.md), so the rule stays. |

## The flaw
An order's wait followed only what it had taken itself. Once older orders were served first, a new one often found the books just emptied, and ended within milliseconds with nothing or a crumb.
It now lasts for one round trip if the desk took size within its limit in the half second before it came (`RecentTakes`). `RefillsTest` has the cases.

Each row has three seeds, paired with 0.4.0, ± a standard error. *Before* also lacks that day's fixes to moving orders' holds (`22bea90e`), and so does the trial in which every order stays, which shows the gain by itself. Every audit of the newer code was clean.

| Market | An order stays | p99, ms | Surplus, % | `fillShare` | `orderFillShare` |
|---|---|--:|--:|--:|--:|
| Three contracts | Before | 110 | -7.3 ± 0.6 | -2.1 ± 0.7 | +2.5 ± 0.5 |
| | One trip, whatever the desk took | 127 | -3.3 ± 1.6 | +0.9 ± 1.9 | +4.5 ± 0.6 |
| | **One trip** | 119 | -2.9 ± 0.3 | +0.7 ± 1.7 | +4.3 ± 0.7 |
| Ten times the sizes, fresh seeds | Before | 71 | -0.4 | -1.0 | -0.52 |
| | **One trip** | 74 | -0.5 ± 0.2 | -0.5 ± 0.2 | -0.41 ± 0.09 |
| | Two trips | 77 | -0.2 ± 0.3 | -0.4 ± 0.3 | -0.15 ± 0.04 |
| The crowd, fresh seeds | **One trip** | 143 | -4.0 ± 0.9 | -1.6 ± 0.4 | +2.0 ± 0.7 |
| | Two trips | 181 | -3.5 ± 1.3 | -0.2 ± 0.9 | +4.5 ± 0.8 |
| `hot-contract` | Before | 82 | +0.3 ± 0.5 | +1.0 ± 0.8 | +0.9 ± 0.1 |
| | **One trip** | 85 | +0.6 ± 0.7 | +1.3 ± 0.9 | +0.9 ± 0.2 |
| | Two trips | 96 | +0.7 ± 0.7 | +1.4 ± 0.9 | +1.1 ± 0.2 |
| `desk-peak` | Before | 71 | +0.2 ± 0.2 | +0.8 ± 0.5 | +0.4 ± 0.1 |
| | **One trip** | 70 | +0.3 ± 0.1 | +0.9 ± 0.2 | +0.5 ± 0.1 |

Two trips bring both untuned markets' fills within the guard, and cost `hot-contract` 11 ms. Those trials were not committed, and [later ones](#longer-waits) did not confirm the gain.

The real runs of `standing-book` had a p99 of 1,561 ms for 0.4.0, 203 before the fix and 310 after. They are single runs beside other work. The last was slowest in its first five timed seconds, and its acknowledgements were slower too, so they do not show what the fix costs.

## Longer waits
A second trial of two trips was within the noise. With ten times the sizes, the gap in surplus went from -1.73 ± 0.64% to -0.88 ± 0.52%, and the p99 from 77 to 85 ms. In the crowd, the gap went from -0.41% to -1.36%.

For a third, we rebuilt the market of ten times the sizes from its description: 400 contracts, 300 orders a second for 30 s, levels of 6,850, and orders with a median of 3,000 and a p99 of 120,000. These are seeds 9301 to 9304, paired with 0.4.0, whose p99 was 170 ms.

| Code | p99, ms | Surplus, % | `fillShare` | `orderFillShare` | Children |
|---|--:|--:|--:|--:|--:|
| **`0b954097`** | 83 | 0.0 ± 0.8 | -0.4 ± 0.1 | -0.22 ± 0.16 | 2.25 |
| Two trips (`e2c9703d`) | 87 | -0.6 ± 1.1 | -0.2 ± 0.7 | 0.00 ± 0.15 | 2.30 |
| A usual order's worth counts up to $100, so large orders wait longer (`867d7229`) | 94 | -0.8 ± 0.4 | +0.8 ± 0.3 | -0.15 ± 0.18 | 2.34 |

Both cost time and won no surplus, so both were reverted. These seeds' means are within the guard and the earlier seeds' were not, so this market is on its edge.

We also gathered refills of up to half of what an order lacks (`7b4cf625`). On 3 seeds of `desk-peak`, children went from 2.05 to 2.05, the p99 from 72 to 72 ms, and surplus by +0.78 ± 0.15%. It was reverted too.

## The targets
Times are p99s to done in ms. Real figures are from before `450e2265`: medians of [three quiet runs](timings-after-the-redesigns-fixes.md), unless the row says otherwise.

| Target | Now | Designs measured |
|---|---|---|
| `desk-peak`: 80 | On the edge: 79, 80 and 85 real at `4c5f2aad`; 72 simulated at `0b954097` | [Firm claims, queues and shorter waits](firm-claims.md); [reaching past a leg](free-reach.md); [two ways to doubt less](size-in-doubt.md#what-it-costs) (`0b954097`, `b4346ca4`) |
| Its p99.9: under 500 | Met: 372 real | [Several rules for refills](waiting-for-refills.md) |
| Its children: 2.1 | **Missed:** 2.15 real; 2.05 simulated at `0b954097` | Firm claims; [gathering pieces of a tenth, of a fifth](waiting-for-refills.md#small-pieces), and [of a half](#longer-waits) (`7b4cf625`) |
| `failover`: 95 | **Missed:** 211 in one crowded real run, 71 simulated | Only the general ones. It is [traced](warm-up.md#where-failovers-tail-is), and has had no design of its own. |
| `hot-contract`: 100 | On the edge: 94 and 101 real at `674533ba`. The simulated figure has since risen from 78 to 88. | [The queue alone](crowds.md); firm claims alone; both; `0b954097` and `b4346ca4` |
| `standing-book`: 130 | **Missed:** 176 real, 87 simulated | [Keeping a crowd aside](standing-book.md#making-the-work-follow-the-change); [a rising price, one venue, and fewer plans](standing-crowds.md). The thread is [still full](standing-crowds.md#traced-again). |
| `big-night`: 100, with none refused | **Missed:** 1,569 real with 3 refused in three runs, 90 simulated | The queue with firm claims; [two ways to spare plans](crowds.md#what-a-rush-costs), and [cheaper plans](crowds.md#cheaper-plans), in simulation only. The real tail is [a queue for the leader's thread](crowds.md#the-first-rush-traced), and `4c5f2aad` refused thousands in two profiled runs of three. |
| Its `fillShare`: 0.3.0's | Not compared | |
| `price-run`: 450 | **Missed:** 556 simulated at `0b954097`, with `orderFillShare` 0.945 and 2.3 ± 1.5% less surplus than 0.4.0 | [Four](running-prices.md), of which two reach 406 by changing a promise |
| `sick-venue`, paying for speed: 300 | **Missed:** 178, 321 and 430 simulated at `0b954097`. One real run on an overloaded machine had 1,585. | [Two](paying-for-speed.md) |
| The price is kept, on simulated pairs | Met on three seeds each at `0b954097`: surplus +0.9 ± 0.3% on `desk-peak` and +0.2 ± 0.6% on `hot-contract`, with more fills. **Missed** on `big-night`, the crowd and the three contracts, which were not run again. | Those above, `e2c9703d` and `867d7229` |
