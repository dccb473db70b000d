# A child at a broken feed's last price

## The problem
When a feed broke, the share of an order that wanted its last price waited up to 2 s for a new book. In `price-run`, one venue's feed freezes for 1.5 s, and that wait was about 40% of the slowest orders' time.
The venue was trading all along, and a child at the last price would have found out in one trip. Such a child cannot pay more than the order hoped to.

## The risk
If the venue has stalled too, the child ties its size up until the venue answers, which may be long after the wait would have ended. Three things bound that:

- The order session must have spoken since the feed's last word. A venue that stops altogether gets no such child.
- No message may have gone a round trip with no word since. A venue that stalls later gets only one round trip's children.
- Each child claims its size on the last book, so together they ask for no more than that book showed.

The first version lacked the first bound. Fifteen tests of waiting then failed, since their scripted venue is silent when its feed breaks. With it they pass unchanged.

## Results
Six paired seeds of `price-run` were simulated with one router and 20,000 updates a second. Changes are ± a standard error, and every audit was clean.

| | p99, ms | p99.9 | `fillShare`, % | Surplus, cents |
|---|--:|--:|--:|--:|
| 0.6.0 | 527 | 1,233 | 92.7 | 2.451 |
| With [one crumb](one-crumb.md) and fewer queries | 492 | 1,223 | 92.2 | 2.449 |
| Change by the first version alone | -94 ± 12 | -499 ± 39 | +0.1 ± 0.1 | +0.002 ± 0.003 |
| **Change by this version alone** | -90 ± 20 | -507 ± 36 | +0.2 ± 0.5 | +0.011 ± 0.022 |

The p99 is now 403 ms. Two trips to the farthest venue take 290. `desk-peak` has no broken feed, and gains nothing.
