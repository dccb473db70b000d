# Mass expiries, kill switches and floods of fills

All figures are single runs on real processes. "Three routers" shared eight slow cores with the venues and the load, which
nearly filled them. "One router" shared four faster cores with them. Neither is a desk's real machine.

```sh
./crossvenue run scenarios/mass-expiry.yaml --out D --no-frugal    # with --set cluster.routers=1 for one router
./crossvenue run scenarios/price-fall.yaml --out D --no-frugal
./crossvenue run scenarios/mass-kill.yaml --out D --no-frugal      # the file gives the command that throws the switch
```

## Orders that wait to be cancelled

A job had 128 orders under way, each until its venue answered. With prices moving, the audit found that 830 children of 50,000
expired orders had filled three seconds or more after their expiry.

| Three routers | Over in | Late fills | A bystander's p99 acknowledgement in each second, ms |
|---|--:|--:|--:|
| An order counts until its venue answers | 13 s | 830 | 20 to 96 |
| Until its cancel is committed, if the venue has messages to spare. Sorted once by distance from the market. | 10 s | 355 | 42 to 68 |
| That, with the order following prices | over 15 s | 349 | 33 to 73 |
| **That, outside the thread's budget for large jobs** | 9 s | 103 | 58 to 86 |
| The same with one router, on two other seeds | 4.7 s, 7.5 s | 0, 7 | 20 to 42, 27 to 86 |

In the first two rows the jump in prices came 10 s after the expiry, in the third 6 s after, and in the fourth 4 s after.

- **Commits set the pace** because they slow down as the thread fills, and do not depend on how far away a venue is.
- **Sorting once was not enough.** The busiest contract wanders eight cents in five seconds. Each side of a contract is now placed by its
  boldest order, and two sides are placed afresh for each order that goes.
- **That first made it slower.** We had thought that large jobs get half of the thread. They get half a millisecond in each turn, which was
  13% of a leader that was 55% busy. These jobs have a window of their own, so they now have 2 ms of each turn.

A kill switch on 30,000 orders took a little over 4 s with three routers, with a p99 of 33 to 57 ms in each second.

**Immediate orders once had strict priority** in a backlog of decisions, so a saturated leader could send new children while an expiry waited.
Expiries and kills, other stopped orders, immediate orders and the whole backlog now take turns.

## Withdrawing before the expiry

No pace cures the late fills: one venue held 30% of the children, so its limit alone needs five seconds. Giving venues the expiry would need
their support. So the leader works out four times a second when each cancel would go at an assumed rate, and withdraws those that would be over a second late.
Expiries that are spread out build no such queue. The hold `expiring` is in the ledger, so a new leader carries on from it.

| Assumed rate, three routers | Cancels after the expiry | Late fills | A bystander's p99 acknowledgement, ms |
|---|--:|--:|--:|
| 3,000 a second | not counted | 0 | 116 |
| The same, another seed | 12,800, over 4 s | 1 | 146 |
| **2,000 a second,** a third seed | 2,100, in the first second | 0 | 71 |

The second run withdrew only about 2,600 a second, so it fell behind. We did not find out why that is half the pace of cancels at expiry.
The price is that most of such a book stops working many seconds early, and other traders share the leader with the job for longer: their
immediate orders took about 110 ms at the median meanwhile, against 22 ms afterwards.

## A price that falls through 20,000 orders

Two venues reported 13,000 to 20,000 fills within a second. The profile was flat, with no scan in it. A turn of the thread read up to 64 KB
from each venue, and a new order needs several turns.

| p99 over the six timed seconds, ms | Acknowledged | Done | The fills reach traders in |
|---|--:|--:|--:|
| One router: 64 KB a turn, two runs | 257, 335 | 450, 428 | 2 s |
| 16 KB a turn | 96 | 153 | 2 s |
| 4 KB a turn | 63 | 109 | 2 s |
| **Pieces of 4 KB for 0.3 ms a turn** | 36 | 72 | 1 s |
| Three routers: 64 KB a turn | 212 | 351 | 3 s |
| 4 KB a turn, with a profiler starting | 137 | 268 | 4 s |
| 2 KB at a time, within the budget for large jobs | 84 | 162 | 4 s |
| 4 KB a turn, another seed | 174 | 438 | 5 s |
| **Pieces of 4 KB for 0.3 ms a turn,** that seed | 43 | 101 | 3 s |

The budget would cap all reports at a part of the thread, while new orders went on making more. A fixed count of bytes would hold reports up behind a long
page of a list, which costs nothing until it is complete. So the bound is one of time, and what is sent to a venue earns eight times its length untimed.

It has a price. An order that is sent to the flooded venue hears its answer behind the flood, which took up to 0.7 s with three routers, and 4 s with a fixed 4 KB.
At 5,000 orders a second with one router, the p99 to done was 27 ms with the bound and 46 ms without, so it shows no cost there.

## A new leader's position sums

A profile taken after a change of leader showed its ledger adding up each trader's orders again, at that trader's first submit. The copy now
shares the follower's sums until either side changes them. The gain was not measured by itself.

## Early withdrawal failed on a full machine

At `29823c7d`, with everything on 8 cores, `mass-expiry` filled 97 children after their expiry on seed 96003. [venue-expiry.md](venue-expiry.md) has the causes and the cure.

## A loss of history

It stopped every open order in one command. It now starts the same sweep as the desk's kill switch. A flag in the log says from where, so older entries replay as they did.
