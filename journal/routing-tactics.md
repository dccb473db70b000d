# Fewer rounds, and what they cost in price

## The problem

With asking tuned, the p99 was 63 ms, and 56 ms with no late or lost message at all. So the tail was not faults but
rounds: a level turns out short, and the rest goes out again, often to the slowest venue, whose round trip is about
30 ms at the 90th percentile.

## Method

Simulated `desk-peak` with one router, on commit 9077696, where each option is a system property. `fillShare` and
`surplusCents` differ by 1% between two runs of one setting, because a few huge orders decide them, and our first
single-seed sweep was mostly noise. The figures below are means over 8 or 24 seeds; compare only within a table. A mean
of 8 is good to about 0.3 ms and 0.007 cents.

## Options

No option did much alone (one seed: 61 to 69 ms against 68.7). Together they reached 50, since an order is in the tail
if any one cause applies.

| Seeds 100 to 107 | p99, ms | p99.9 | `fillShare` | `surplusCents` |
|---|--:|--:|--:|--:|
| `baseline` | 69.2 | 130 | 0.877 | 2.341 |
| Deeper prices, extra size, quick venues for every re-route, asking by age | 50.6 | 90 | 0.873 | 2.322 |
| The same, with a venue's delay counted in the first round too | 49.8 | 90 | 0.874 | 2.323 |
| The same, claiming only 80% of what is aimed at | 56.9 | 104 | 0.881 | 2.340 |
| The same, not marking levels gone after a partial fill | 63.5 | 125 | 0.887 | 2.346 |
| The same, resting where the desk already blocks its own takers | 50.5 | 91 | 0.876 | 2.338 |
| The same, never resting at all | 51.0 | 91 | 0.880 | 2.333 |

The fast version filled worse than `baseline`, so it did not count. The loss had two parts.

1. Paying for speed by the contract charges large orders most. The surplus is weighted by size and the p99 by order, so
   the allowances became dollars for each order.
2. `baseline`'s long chains of rounds were useful to the largest orders: taken size comes back, and a slow order meets
   it. So a large remainder now waits, briefly, for the feeds to show what our children left.

| Seeds 200 to 223 | p99, ms | p99.9 | `fillShare` | `surplusCents` |
|---|--:|--:|--:|--:|
| `baseline` | 68.4 | 130 | 0.873 | 2.326 |
| Dollars for each order, no wait | 48.3 | 74 | 0.870 | 2.315 |
| Waiting 1 ms for 400 contracts | 49.2 | 82 | 0.877 | 2.326 |
| The same, without preferring quick venues | 51.6 | 87 | 0.877 | 2.328 |
| The same, with no room past the next best price in the first round | 50.5 | 82 | 0.875 | 2.327 |
| Waiting 1 ms for 250 contracts | 50.0 | 89 | 0.879 | 2.331 |
| Waiting 1 ms for 150 contracts | 51.7 | 108 | 0.885 | 2.338 |
| **The same, with a margin of a half on whole levels, as built** | 50.9 | 105 | 0.884 | 2.341 |

We gave up about 2 ms for a margin on fills that a single run is likely to show.

## The hot contract

In a burst, a level's size flickers upward by a few per cent, the next order takes that for free size, and misses. A
level taken whole is therefore claimed with a margin.

| `hot-contract`, the bursts' orders | Seeds | `missShare` | `fillShare` |
|---|--:|--:|--:|
| `no-claims` | 24 | 0.670 | 0.331 |
| `baseline`, with exact claims | 8 | 0.216 | 0.261 |
| A margin of a quarter | 8 | 0.173 | 0.316 |
| **A margin of a half** | 24 | 0.154 | 0.338 |

## Price against `no-claims`

We expected claims to improve the price. They do not: on seeds 100 to 107 `no-claims` had a surplus of 2.375 and `wait`
2.365, against our 2.35 to 2.36 at best. Both are slower (p99 88 ms and 5 s), and meet more refilled size for it.
`no-claims` also finds size that the feed does not show yet, at the cost of five times the misses, and both leave less
for the desk's resting orders (`restingFillShare` 0.833 and 0.820 against 0.840). Waiting up to 500 ms did not close
the gap. We kept claims.

## Nibbling

The first planner took whatever part of a level was admitted. Where a fee rounds down to nothing on one contract, that
part is one contract, and orders ate levels in hundreds of children. A simulator seed and the console showed it on the
same day. A level now counts whole or not at all, which halved `childrenPerParent` (3.64 to 1.92) and raised `fillShare`. Most bites were [later allowed](bugs/level-taken-whole-or-not-at-all.md).

## Not built

- **Pulling our own resting child** so that a taker can pass it. Never resting at all gains 0.011 cents, and choosing
  where to rest gains about as much, with no extra round trip.
- **Timing children to arrive together.** The simulated market does not react to a fill elsewhere, so it could only add delay.
- **Combining parents on a hot contract** into one child. A child's id names one parent, and the venues' records are
  audited that way.
