# Waiting for refills

## The problem
An `ioc` order that had emptied the books waited a millisecond for each 50 contracts left, and went on for as long as any size came back. That was a third of the slow orders at the peak.
A large remainder waited even where the books had held next to nothing.

## The options
We ran three seeds of `desk-peak` with 450 ms to work, and then cut each order's children off by each rule. That ignores what orders take from each other, so it only ranks the rules.
An order's worth is the lesser of its remainder and twice what it found, times what a contract saves plus a cent.

| The order waits | `surplusCents` | `fillShare` | Orders made slow |
|---|--:|--:|--:|
| Never | 2.293 | 0.853 | 0% |
| By its remainder, as before | 2.343 | 0.884 | 0.94% |
| A millisecond for each $1.50 of worth | 2.345 | 0.882 | 0.39% |
| By the square of its worth, up to 450 ms at $200 | 2.357 | 0.892 | 0.47% |
| For 450 ms from $100, and otherwise not at all | 2.357 | 0.893 | 0.35% |
| Always | 2.417 | 0.938 | 6.12% |

The threshold looks best, but chiefly because it puts every wait past the 99th percentile, so it was not built.
The third rule was built first, and lost 1.8 points of `fillShare` against 0.4.0 on two seeds. The square with 400 ms at $180 lost 1.1 on three.
We kept **the square with 450 ms at $150**, which lost 0.1 on [twelve fresh seeds](firm-claims.md#against-040). It costs about 70 ms of the p99.9. Those two constants were tuned on this market, and the earlier versions were not committed.

The factor of two is only where a new leader starts. It learns how quickly size comes back from the orders that end short, so the waits vanish where nothing does.
Once its time is up, an order goes back to a level that it has emptied only if that completes it.
