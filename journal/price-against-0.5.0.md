# The price against 0.5.0

The question was whether the fixes of cash, waits and small children keep 0.5.0's surplus and `fillShare`. These are means over simulated seeds 5601 to 5604, on 0.5.0 and on `a0004e80`, with the standard error of the paired difference.

```
./crossvenue sim scenarios/desk-peak.yaml --seed 5601 \
  --set cluster.routers=1 --set market.updatesPerSec=20000 --set warmupSec=5 --set durationSec=35
```

| Scenario | Figure | 0.5.0 | Fixed | Difference |
|---|---|--:|--:|--:|
| `desk-peak` | `surplusCents` | 2.384 | 2.382 | -0.002 ± 0.009 |
| `desk-peak` | `fillShare`, % | 92.4 | 92.9 | +0.5 ± 0.3 |
| `desk-peak` | Children for each parent | 2.07 | 2.72 | +0.65 ± 0.05 |
| `desk-peak` | p99 to done, ms | 73 | 79 | +6 ± 5 |
| `hot-contract` | `surplusCents` | 2.261 | 2.256 | -0.006 ± 0.011 |
| `hot-contract` | `fillShare`, % | 89.0 | 89.2 | +0.3 ± 0.4 |
| `hot-contract` | Children for each parent | 2.15 | 2.87 | +0.72 ± 0.09 |
| `hot-contract` | p99 to done, ms | 80 | 92 | +11 ± 6 |

Every audit was clean, and neither figure is lower beyond its noise. The cost is a third more children. We put that down to [crumbs](bugs/u7-larger-order-fills-less.md), which alone took the campaign's first 450 seeds from 260,000 children to 396,000. With crumbs paced at 100 a second in place of 50, two seeds of `desk-peak` had 2.94 children for each parent.

The simulator counts CPU as free, and we did not time real processes. These scenarios have one shard and no balances, so they do not test the fixes of cash or of shared limits.

## With each order's own crumbs

These are the same runs over seeds 5601 to 5603, once every standing order had its own 50 crumbs. Every audit was clean.

| Scenario | Figure | 0.5.0 | Fixed | Difference |
|---|---|--:|--:|--:|
| `desk-peak` | `surplusCents` | 2.354 | 2.373 | +0.019 ± 0.014 |
| `desk-peak` | `fillShare`, % | 91.6 | 92.7 | +1.1 ± 0.9 |
| `desk-peak` | Children for each parent | 2.08 | 3.13 | +1.05 ± 0.02 |
| `hot-contract` | `surplusCents` | 2.245 | 2.233 | -0.013 ± 0.017 |
| `hot-contract` | `fillShare`, % | 88.8 | 88.6 | -0.2 ± 0.6 |
| `hot-contract` | Children for each parent | 2.19 | 3.29 | +1.10 ± 0.11 |

So half as many children again buy no gain beyond the noise.

## The audit's excuses

Two excuses for cash are narrower: a late answer holds none, and a reject covers only its own contract and side. Two others stay. The one near a venue's message limit still goes by a shard's own part. Shards now share even a very low limit, so it could probably be narrower; that has not been tried. The one for a colleague's late report is still needed when the feed does not show the fill.

The simulator now fails a run in which a child pays for speed unasked. It goes by what the router records for that child, so it would miss a router that pays and does not say so.
