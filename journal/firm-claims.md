# Firm claims

## The problem
An order used to wait for the outcome of every earlier order's child that was aimed at cheaper size. In a crowd each order then waited for the one before it, so the crowd was served one round trip after another.
The wait won something only if the earlier order gave its size up, and a rejected child is nearly always sent again.

## The design
A claim is firm, and later orders go on down the book at once. It is in doubt only while the feed may already show its trade, or for an order whose own child it may have overtaken.
Two more rules keep doubts short:

- **A doubt is capped by what other firms had at that level.** If the desk claimed a whole level and the feed still shows it, the size can be there only if it is new, and no order waits for that.
- **An order doubts only the children that were out when it began to wait.** In a standing book each doubt was followed by one over a later child, up to the bound of 2 s. The order now sends a child for the size that is likely to be there.

## What each step gained
These are simulated, with one router, 20 traders, 20,000 updates a second and 5 s of warm-up. They are of seed 41001 alone, and two runs of nearly the same code differ by about 1% in surplus.

| | `desk-peak` p99, ms | `fillShare` | `hot-contract` p99, ms | `fillShare` |
|---|--:|--:|--:|--:|
| 0.4.0 | 131 | 0.900 | | |
| Exact and firm claims | 92 | 0.908 | 110 | 0.894 |
| One queue for each side, the two rules above, and a [wait for refills](waiting-for-refills.md) in proportion to its worth | 70 | 0.892 | 73 | 0.869 |
| The longer wait that was kept | 72 | 0.897 | 78 | 0.896 |

The third row's changes were not measured apart.

## Against 0.4.0
These are means over paired fresh seeds from 44001, for `438e1616` and then `6de1d6ff`, with 20 traders and 20,000 updates a second. The last three scenarios have three routers. Nothing here was timed on real processes.

| Scenario | Seeds | p99, ms | `surplusCents` | `fillShare` | `orderFillShare` | Children |
|---|--:|--:|--:|--:|--:|--:|
| `desk-peak` | 12 | 116 → 70 | 2.407 → 2.403 | 0.916 → 0.915 | 0.962 → 0.966 | 2.25 → 2.09 |
| `hot-contract` | 12 | 250 → 76 | 2.289 → 2.276 | 0.882 → 0.878 | 0.919 → 0.928 | 2.28 → 2.12 |
| `price-run` | 10 | 1,223 → 512 | 2.461 → 2.473 | 0.913 → 0.920 | 0.929 → 0.961 | 2.42 → 2.27 |
| The same with 400 ms to work | 10 | 418 → 411 | 2.448 → 2.470 | 0.918 → 0.948 | 0.951 → 0.980 | 2.68 → 2.47 |
| `sick-venue` | 10 | 3,967 → 3,391 | 2.457 → 2.454 | 0.935 → 0.930 | 0.971 → 0.974 | 2.44 → 2.30 |
| The same with `payForSpeed: "1"` | 5 | 250 | 2.324 | 0.898 | 0.977 | 2.07 |
| `failover` | 4 | 105 → 74 | 2.431 → 2.420 | 0.923 → 0.921 | 0.974 → 0.976 | 2.20 → 2.07 |
| `busy-shard` | 6 | 1,042 → 70 | 2.913 → 2.912 | 0.967 → 0.975 | 0.972 → 0.984 | 1.50 → 1.41 |
| `standing-disconnect` | 6 | 4,739 → 104 | 2.508 → 2.536 | 0.949 → 0.950 | 0.976 → 0.986 | 2.99 → 1.99 |

The p99.9 of `desk-peak` rose from 307 to 379 ms. The last two rows owe most of their gain to other changes. Every audit of the newer code was clean. Four more of its runs hit the script's time limit, and gave no report.

## What failed
- **A claim that stays firm for the quickest round trip seen so far.** A venue that has become quicker shows the trade sooner, and its size was then subtracted twice with no doubt. Five of 5,000 seeds of `BestSplitTest` showed it.
- **Ending doubts at the usual time of arrival.** A child can take longer, and three of 2,500 seeds paid more. They now end when those children's claims do.
- **Assuming the worst once doubts have ended.** Orders then paid more, or ended short, while the size was there. Campaign seed 44160060 showed the last such case, beside a colleague's child that was rejected and sent again.

## A child that reaches past a doubt
In 5,000 seeds of `BestSplitTest`, 0.4.0 missed the best split twice. Seeds 1546, 2800, 3101, 4169 and 4517 missed it at `5d74dd37`, by 5 cents to $1.50 on $560 or more.
We first blamed the colleagues who step aside in each, but they only start the doubt. The printed plans of the four that still failed showed one cause.

A child takes the best size first. If its price reaches past size that is in doubt or held, it may take that, and leave as much of the dearest size that it claimed.
The cap on doubts then said that this level could have nothing left. That part of a claim is now *spare*: once the feed may show the child, it raises the cap.
Doubting it from the start would count one doubt at two prices, for every order of a crowd.

Seeds 0 to 9,999 then passed, and three of the next 10,000 did not.

| Seed | Cause | Fix |
|---|---|---|
| 11289, 14390 | The order's own child left its spare size, which the order mistook for a refill that came too late. | A level with spare size does not count as emptied. |
| 12477 | Colleagues had to step aside on either venue. That was free on the first one tried, and cost 2 cents a child on the cheaper one. | It is also free where it spares another venue's colleagues. |

## Claims that outlasted their children
Two of twelve seeds of `price-run` failed `price-passed-over` on its farthest venue. In both, a child's report was late, and the level had been refilled meanwhile.

- A claim stood for two usual round trips. It now lapses after one and a quarter. If the child is only slow, a later order then misses, which costs time and no price.
- A miss that only a query found was dated by the end of that claim, so it hid size that had come since. It is now dated by one usual trip.

Both seeds pass now, but on another course, so `SharedLevelTest` has a case for each.

## Surplus that 0.4.0 won by being stuck
A small copy of `standing-book`, with a jump on every contract, had lost 7.6 ± 5.8% of surplus over three seeds. We suspected the bound on doubts. The records show another cause.
In 0.4.0, orders waited a second or more for colleagues, and the jump of 8 cents fell within those waits. A stuck seller gained the whole jump, and a stuck buyer lost only its surplus.
These pairs had [nearly the same books](waiting-for-refills.md#a-wait-with-no-cap-in-the-desks-own-units).

| Seed | Change of surplus, % | Orders that 0.4.0 had open at the jump | Their part | The other 5,200 or so |
|---|--:|--:|--:|--:|
| 41001 | -1.6 | 58, of which 55 sold | -1.9 | +0.4 |
| 41002 | -3.2 | 83, of which 75 sold | -5.0 | +1.8 |
| 41003 | +6.7 | 42, of which 15 sold | +4.4 | +2.3 |

`big-night` shows the same on a larger scale. In its first rush 0.4.0 keeps about 10,000 buys waiting for up to 4.5 s, which is a free option on a price that moves many times a second.
Where the price fell, single orders saved 11 cents a contract. Two of four seeds lost 13.9 and 25.3% of surplus against 0.4.0, of which 12.3 and 24.4 were on orders that it took over a second to end.
No router that ends orders within 100 ms can match that. A trader who wants the option can ask for it with `workForMs`, but then gets the first price within the limit, and not the later one.
