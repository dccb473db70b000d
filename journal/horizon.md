# Time past the horizon

## The problem

The simulated peak's p99 to done was 51 ms. In one run, 2.4% of `ioc` orders took over 42 ms. By the venues' records:

| What they waited for | Share of all orders |
|---|--:|
| A second or later round | 1.10% |
| Their first child on the slowest venue: a late acknowledgement, or the slowest of its reports | 0.67% |
| The feeds, with a large remainder | 0.37% |
| A child that was lost or late on its way | 0.16% |
| Anything else, such as stepping aside before the first round | 0.06% |

The burst gave only 12 of those 674 orders. Every millisecond had one price, so an order paid as much to save time at 2 ms of age, when
it had plenty, as at 30. And every remainder over 7,500 contracts waited itself into the tail.

## Method

Simulated, with one router, 20,000 book updates a second, and 35 timed seconds. Two runs of one seed differed by 1% in surplus, because
the market's draws depend on what the desk does. So these trials used a copy of the venue that draws the same distributions from a
stream for each ladder, and each partial fill from its order's id. That cut the difference to 0.4%. The copy and the trial settings
were not committed. Changes are against `c728f146` on the same seeds, with standard errors.

## Options

The horizon is the slowest venue's usual round trip. These rows have 4 to 8 tuning seeds.

| | p99, ms | `surplusCents`, % |
|---|--:|--:|
| Never wait for the feeds | -3.8 ± 0.5 | -1.1 ± 0.2 |
| Count a venue's delay in the first round | -0.7 ± 0.5 | -0.2 ± 0.2 |
| A re-route pays only for time past the horizon, at three times the price | -1.8 ± 0.6 | 0.0 ± 0.2 |
| At eight times, with more slack for children that are answered late | -3.4 ± 0.8 | +0.1 ± 0.2 |
| That, with four times the slack, and only blocks of 12,000 wait past the horizon | -4.7 ± 0.3 | -0.2 ± 0.2 |
| The old slack as the most, and blocks wait up to 300 ms | -4.4 ± 0.4 | +0.1 ± 0.1 |
| That, with about 2 cents a contract at most for speed | -2.4 ± 0.5 | 0.0 ± 0.1 |
| **With 5 cents at most, and blocks from 10,000, which pay nothing for speed** | -3.3 ± 0.5 | +0.3 ± 0.1 |

We gave up a millisecond for the bound, since without it a small order may pay anything within its limit to save 20 ms. Stepping aside
was then put on the same scale. That left the peak as it was, and took about 1.5 ms off a market that moves ten times as fast.

**Asking differently gained nothing.** We had expected most from it. The slowest venue's children are already asked about as soon as an
answer can show them, and a query can save only a late reply, not a short fill. These are against the rule that was in use:

| | p99, ms |
|---|--:|
| A hedged pair: the second query right behind the first | -0.3 ± 0.7 |
| The second query twice as late | +1.0 ± 0.7 |
| Quick venues asked sooner, which takes queries from the slowest | +3.3 ± 0.7 |
| Quick venues and hopeless orders asked later | +0.5 ± 0.7 |
| A fifth more queries (0.34 a child) | -0.1 ± 0.9 |

Not built: a mass status in place of queries, which has no prices or fees and so cannot end an order; and reading a slow feed's next move
from the quick ones. The slowest venue misses 13% of children on the busiest contract, and 0.1% on quiet ones.

## The result

On seeds that were not used for tuning. A star marks rows from before stepping aside was changed.

| | Seeds | p99, ms | p99.9 | `fillShare`, % | `surplusCents`, % |
|---|--:|--:|--:|--:|--:|
| `desk-peak` | 32 | 51.2 → 47.8 | 111 → 135 | +0.49 ± 0.08 | +0.18 ± 0.07 |
| At 200,000 updates a second | 8 | 51.5 → 48.2 | 113 → 136 | +0.4 ± 0.2 | +0.3 ± 0.1 |
| Books that never refill* | 4 | 49.1 → 46.8 | 83 → 84 | +0.2 ± 0.1 | 0.0 ± 0.1 |
| Ten times the price moves* | 4 | 63.7 → 60.3 | 112 → 113 | -0.1 ± 0.2 | -0.5 ± 0.2 |
| `hot-contract`* | 8 | 53.6 → 48.9 | 122 → 195 | +0.3 ± 0.2 | 0.0 ± 0.1 |
| `late-acks`* | 4 | 63.7 → 60.0 | 107 → 95 | -0.08 ± 0.01 | -0.15 ± 0.01 |
| `sick-venue`* | 4 | 56.7 → 53.8 | 2,383 → 1,281 | +0.4 ± 0.2 | 0.0 ± 0.2 |
| `real-limits`* | 4 | 65.9 → 66.2 | 163 → 187 | +0.3 ± 0.1 | +0.1 ± 0.1 |
| `standing-book`, without readers | 4 | 56.3 → 52.2 | 116 → 183 | +0.6 | +0.3 |
| `slow-venues` | 2,400 | 11,966 → 11,899 | | -0.3 ± 0.5 | +0.5 ± 0.7 |

At the peak `orderFillShare` rose by 0.12%, and queries stayed at 0.287 a child. **Blocks pay for the p99:** their longer wait raises the
p99.9. The median rose by 0.3 ms, since small remainders now wait a little too. Where re-routes are many, speed costs some price. Either of the
two later changes alone, the stepping aside or a slack that stops growing at the horizon, left -0.1 ± 0.2% in the fast market. With the
second, `late-acks` lost 0.09%.

One `slow-venues` run in each 2,400 failed its audit with `fill-after-expiry`. A `deadline` venue's window followed its round trips past three seconds, and
a child that was held up used it. The window now closes a second after the order's expiry. Only 60 of those seeds were run again.

## Were fills lower than 0.2.0's?

No. Over 24 seeds, 0.2.0 had a `fillShare` 0.05 ± 0.08% above `c728f146`'s, and a surplus 0.03 ± 0.06% above. Six real pairs had suggested up to 1.4%,
but two simulated runs of one version already differ by 1%.

## Real processes

The whole lab on virtual machines of eight cores, alternately, with clean audits. Their neighbours moved the figures more than the change did:

| Seed | 8101 | 8102 | 8103 | 8104 | 8111 | 8112 | 8113 |
|---|--:|--:|--:|--:|--:|--:|--:|
| `c728f146`: p99 to done; p50 to a venue, ms | 69.5; 3.6 | 100.1; 6.8 | 74.5; 4.2 | 82.9; 5.6 | 59.7; 2.1 | 82.8; 5.2 | 74.4; 4.0 |
| With the horizon, and other work of that day | 57.7; 2.2 | 65.5; 3.3 | 70.4; 3.7 | 72.1; 3.7 | 56.2; 1.9 | 59.1; 2.5 | 74.8; 4.1 |

The tail has the simulator's causes, and each commit in it is longer. In the first of those runs an order took a median of 1.9 ms to reach its venue and 2.5 ms from the last child's first
report to its trader. The simulator allows about 0.5 for a commit. A re-route adds one more, and each of a venue's two timers is 0.2 ms late.

While one machine was quiet, two runs of 40 s had a p99 of 53.6 and 53.2 ms, and a p50 to a venue of 1.1 and 1.4. Most of an order's code is still
unoptimised in such a run. Offering it to the optimiser [sooner](compiling.md) showed no gain: after 2^14 calls, 55.1 and 54.1 ms with 1.5 and 1.4, and after 2^11, 55.8 and 52.0
with 1.3 and 1.1. The other design, syncing on the shard's thread to save two hops, [had only tied](log-sync.md).

One run of `sick-venue` had a p99 of 69.9 ms.

## Against simpler rules

| | Before | Now | Aim |
|---|--:|--:|--:|
| Surplus over `no-claims`', 32 seeds | 0.995 | 0.997 | 1 |
| Surplus over that with instant venues*, 4 seeds | 0.969 | 0.969 | 0.985 |
| Surplus lost to a standing book, 4 seeds | about 5% | 5.0% | 0.3% |
| `hot-contract`: the bursts' fills over `no-claims`'; their misses | 0.92; 0.20 | 0.98 ± 0.01; 0.21 | 1; 0.25 |
| `workForMs: 3000` over `wait`, 6 seeds: surplus; fills | | 1.05; 1.11 | 1 |

`no-claims` has a p99 of 63 ms, and its resting orders fill 0.9% less. Two designs were tried for the first four rows, beside the longer wait. Asking for five times what is
shown changed nothing. Stepping aside at no cost gained 0.3 ± 0.15% for 1.2 ms, and making it free within the horizon gained nothing on the standing book.
Waiting for new size does gain: `workForMs: 300` adds 2.3% to the surplus. But that is the simulated books refilling, so it stays the trader's choice.

## On 32 cores
0.2.0 against `92207b8f`, alternately, on the same seeds. The first three pairs passed both audits. They showed no gain, and the host was busy during two of them,
so three more were run, with the lab's audit alone. All six are here.

| Seed | p99 to done, ms | Time that the cores waited for their host, s |
|--:|--:|--:|
| 830721 | 58.3 → 59.9 | 34 → 54, with a run of `failover` |
| 830722 | 57.5 → 75.1 | 85 → 85, likewise |
| 830723 | 57.0 → 53.0 | 7 → 2, likewise |
| 830731 | 61.7 → 54.8 | 5 → 1 |
| 830732 | 59.4 → 54.8 | 6 → 10 |
| 830733 | 61.1 → 54.4 | 3 → 1 |

On a quiet host the gain is 4 to 7 ms. The new code may suffer more from a busy one; two pairs cannot tell.
