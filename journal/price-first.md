# Price before time

## The problem
The tactics of [routing-tactics.md](routing-tactics.md), [horizon.md](horizon.md) and [sick-venues.md](sick-venues.md) bought milliseconds with traders' money, and testers showed orders paying up to 37% more than they needed to.
Those tactics are deleted. What is left to decide is what an order does when cheaper size may or may not be there.

## The design
Each decision makes two splits: of the size that is certain, and of all that there could be. What they share goes now. If the second is better, the rest waits and is planned again every few milliseconds.

| Considered | Why not |
|---|---|
| Wait for any claim until the feed shows its trade | A confirmed fill is no doubt. The wait would be the feed's lag instead of a round trip, for nothing. |
| Wait, and hold only the doubtful size | Later orders take the next level meanwhile, so the order that waited pays most. It claims its fallback instead. |
| Doubt later orders' claims too | A stream of orders would keep one waiting. Each order has a turn, and doubts only earlier ones. |
| A new turn after colleagues have stepped aside | Built first. The order began to wait anew, the colleagues rested again, and they had to be asked twice. |

`BestSplitTest` compares up to eight takers with a search of every split, on two venues with colleagues, late reports, overtaking, lagging feeds and slow or busy venues. The market is still, so the cost must be equal.
0.3.0 missed on 25 of its 220 seeds. The first new version missed on 3 of 300 ([why](bugs/e6-size-subtracted-twice.md)), and the next on none of 2,000.

## What it costs and gains
Simulated, on seeds 9101 to 9106 (9101 to 9103 for `sick-venue`), with `--set cluster.routers=1 --set market.updatesPerSec=20000 --set warmupSec=5`, and 35 timed seconds of `desk-peak`.
The figures are means, for 0.3.0 and then for `9ed9505e`. Every audit was clean, as were those of `late-acks`, `reroute-storm` and `real-limits` on seed 9101. Nothing was timed on real processes.

| | `desk-peak` | `hot-contract` | `sick-venue` |
|---|--:|--:|--:|
| `fillShare` | 0.886 → 0.918 | 0.846 → 0.880 | 0.882 → 0.931 |
| `surplusCents` | 2.360 → 2.422 | 2.249 → 2.327 | 2.332 → 2.510 |
| `restingFillShare` | 0.835 → 0.835 | 0.833 → 0.839 | 0.833 → 0.822 |
| p50 to done, ms | 13.4 → 14.7 | 13.3 → 15.8 | 12.9 → 17.3 |
| p99 to done, ms | 48 → 119 | 49 → 239 | 54 → 3,707 |
| Its range over the seeds, now | 99 to 160 | 201 to 289 | 3,401 to 4,144 |
| `missShare` | 0.047 → 0.074 | 0.051 → 0.082 | 0.057 → 0.092 |
| Children for each parent | 1.88 → 2.18 | 1.84 → 2.26 | 1.86 → 2.36 |

The misses of `hot-contract`'s bursts rose from 0.152 to 0.170.

We had expected a p99 of 60 to 100 ms at the peak. Two waits explain the rest, on seed 9101 alone. Two runs of nearly the same code differ by 1.5% in surplus.

| | p99, ms | `fillShare` | `surplusCents` |
|---|--:|--:|--:|
| As built | 119 | 0.904 | 2.383 |
| A large remainder does not look again once the feeds have caught up | 99 | 0.863 | 2.319 |
| Nor does an order wait for an earlier order's unanswered child | 76 | 0.864 | 2.334 |

The second look costs no price and gains four points of fills, so it stays, for orders of every size. It is also where the gain at the peak comes from.
**The wait for an earlier child gains nothing that this market shows,** since a claimant that is rejected tries again at once. It gains when that order is cancelled, has one round, or loses its child.
We kept it, because an order must not pay more while cheaper size is in doubt. It is the first thing to question if time matters again.

## Release 0.4.0 against 0.3.0
These are means over the fresh seeds 10100001 to 10100004, simulated with the settings above, for `64a6adec` and then for the routing of `4b08e339`. Every audit was clean, and every seed gained in both of the first two rows.
To save time, the newer build left out the simulator's closing comparison of holdings.

| | `desk-peak` | `hot-contract` |
|---|--:|--:|
| `fillShare` | 0.884 → 0.908 | 0.850 → 0.874 |
| `surplusCents` | 2.327 → 2.393 | 2.209 → 2.279 |
| p99 to done, ms | 48 → 115 | 49 → 217 |

## Why `sick-venue` takes seconds
It was traced in the simulator, on seed 9101 with the settings above, at `d32b1af9` with small bites added. Of 21,637 `ioc` orders, 1,134 took over a second. Each is counted where it spent most of its time.

| While | Orders | Waiting to send | With a child at the venue | From its last child's end to its own |
|---|--:|--:|--:|--:|
| elm loses and delays replies | 28 | 14 | 0 | 14 |
| dogwood stalls for 5 s | 278 | 112 | 160 | 6 |
| birch's trips take up to 1.8 s | 538 | 118 | 121 | 299 |
| cedar allows 60 messages a second | 290 | 285 | 2 | 3 |

In the orders that were read one by one, the last column was a reply on its way. Then the waits were switched off in a scratch build:

| | p99, ms | `fillShare` | `surplusCents` | The audit |
|---|--:|--:|--:|---|
| As built | 4,017 | 0.935 | 2.506 | Clean |
| No wait for a venue while another has size | 2,103 | 0.936 | 2.450 | `price-passed-over` |
| Nor for size that is in doubt | 2,502 | 0.928 | 2.426 | `price-passed-over` |

So half of the p99 comes of sending children to the cheapest venue although it is slow, and the rest of waiting for it, which gains 2% of the surplus. No wait was found that had nothing cheaper to wait for.
Two things make it longer than it need be, and were left. A queue for cedar is admitted by its configured limit, so many orders wait 4 s and then go elsewhere.
And any reply ends a venue's silence, so twice in dogwood's stall over 100 waiting orders sent it their children, probably on a late reply from before.

## A lead that was not reproduced
Once, on a crowded machine, 200 orders sent 1,150 at 1,000 displayed. 0.3.0 did that on purpose after a run of misses: a child asked for up to double its level. That is deleted, but we have not shown that it was the cause.
Children can still exceed the displayed size if one takes over two usual round trips to arrive while its venue's feed runs on ([why](bugs/e8-lost-child-hides-size.md)). The later ones miss, and no order overfills.

## A waiting share's claim is not in doubt

A stricter audit showed an `ioc` order that ended short while two earlier ones held a busy venue's size, and then filled elsewhere. They left only because another venue had become as cheap, which is a move of the market.
On still books a waiting share always takes what it holds, so a later order that waited for it would gain nothing, and would stand up to 2 s behind every busy venue. That was not built. `BusyVenueTest` holds the later order to going on at once.
An order with nothing else to take [now does wait](bugs/waiting-share-hides-size.md).
