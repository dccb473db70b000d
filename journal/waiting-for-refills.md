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

## Why real processes lost price
Three real pairs of `desk-peak` [lost 1.6 to 1.8 points of `fillShare`](timings-after-the-redesign.md), although twelve simulated pairs had lost none. Two more real pairs, on 14 cores, lost 0.5 and gained 0.4.
We compared the records of one real pair order by order, and those of a simulated pair with the full 200,000 updates a second, which lost 0.9. Orders of up to 1,000 contracts lost nothing in either.

- **The cap of 450 ms cut off the largest orders.** 0.4.0 went on for as long as any size showed, up to 5 s. One order of 83,463 filled in 1.2 s there, and got 28,737 with the cap: 0.36 points by itself.
  Orders over 30,000 contracts are one in 600, and lost 0.6 and 1.1 points. We believe that a busier feed and a slower router both lengthen 0.4.0's chase, since it ends only when no book shows anything. The twelve pairs had a tenth of the feed.
- **Much of the rest is chance.** The venues draw their levels' sizes from a stream that the desk's trades shift, so the two runs of a pair do not have the same books. Single orders differed by $800 either way, which is 0.2% of a run's surplus.

## A wait with no cap, in the desk's own units
We let every remainder of 1,500 or more wait, and read from the records what each won by when. Remainders over 24,000 were 0.07% of orders, and won 1.35 points *after* 450 ms.
So the cap went, and the same square law now runs on until the order's time is nearly up. What has come back raises what the order can expect, so it stays where it is served.

These are four simulated seeds of `desk-peak` with the full feed, one router, 30 timed seconds and the burst at second 15, paired with 0.4.0, ± a standard error. For these trials only, each ladder drew its sizes from a stream of its own, so that a pair has nearly the same books.

| The order waits 450 ms for | p99 | p99.9 | `fillShare` | Surplus, % | Children |
|---|--:|--:|--:|--:|--:|
| 0.4.0 | 120 | 321 | | | 2.50 |
| $150, and never longer | 78 | 422 | -0.1 ± 0.4 | +0.9 ± 0.5 | 2.33 |
| $290, with no cap | 71 | 317 | +0.6 ± 0.2 | +1.0 ± 0.5 | 2.38 |
| The same, also expecting what colleagues have lately taken | 75 | 369 | +1.0 ± 0.4 | +1.0 ± 0.4 | 2.45 |
| That, at $400 | 71 | 278 | +0.1 ± 0.2 | +0.9 ± 0.5 | 2.37 |
| Every remainder of 1,500 waits 300 ms or more | 265 | 716 | +3.7 ± 0.4 | +2.1 ± 0.5 | 2.60 |

We had guessed that colleagues' takes would matter, since a large order that finds a busy contract just emptied ends at once. They only moved along the same line of fills against time, so that was dropped. These trials were not committed.

The sum of dollars was then replaced by a multiple of the mean worth of the desk's immediate orders, which is about $35 on `desk-peak`. With eight orders, and a mean that counts as $100 at most, we tried five markets that the rule had not seen.
Each has 400 contracts and 300 orders a second, and two seeds.

| Market | p99, 0.4.0 → new | `fillShare` | `orderFillShare` | Surplus, % |
|---|--:|--:|--:|--:|
| Refills take 1,500 ms | 89 → 66 | +4.0 | -0.1 | +1.9 |
| Refills take 60 ms, and levels hold 200 | 183 → 94 | -0.3 | 0.0 | -0.6 |
| Orders and levels are about a tenth the size | 72 → 65 | +8.0 | +0.2 | +5.0 |
| Both are ten times the size | 184 → 88 | +1.5 | -0.6 | -0.7 |
| Venues are 8 to 35 ms away, with feeds up to 150 ms late | 400 → 262 | -1.2 | +0.5 | +0.1 |

The last two led to changes. Large orders that waited long took refills from small ones, so the mean now counts up to $200. And far venues use up a wait with their first trips, so the unit of time is at least ten round trips.
The multiple became six, to leave a margin for real processes. It is a choice of how much time a cent is worth, which nothing can measure.
With six, the four seeds' p99.9 was 363 to 606 ms, so it is now seven.

Large orders that find little on a busy contract still end at once, and 0.4.0 often filled them when the price came back: one of 40,044 got 1,280 in a real run. We replayed rules on the records of four runs in which every remainder waited.
For the same share of orders over 500 ms, expecting colleagues' takes or a third of the remainder each won about 0.25 points. The second waits on quiet contracts too, where nothing comes, and neither was built.

## Refills that cost no time
On `price-run`, an order's time for refills was often up while a child was still out on a venue 140 ms away. It now takes refills wherever the answer will come before that child's.
Over six seeds that added 0.8 points of `fillShare` and 0.5 of `orderFillShare`, and the p99 went from 543 to 518 ms.

## Small pieces
In a real run of `desk-peak`, 0.20 children for each parent went back to a venue for under half a per cent of their order, and 0.26 went while the last one there was unanswered.
An order that goes on anyway now holds a small piece until a few trips after its last child there. With pieces under a tenth of what it lacks, children fell from 2.43 to 2.17 for each parent, at the same p99 and surplus. It cost 0.2 points of `orderFillShare`, since later orders pass the held size.
With a fifth, and with standing orders that return to their places sooner, it is 2.13. We did not try leaving small pieces out altogether: a level that is small by nature would then never be taken again.

## What a second look found
With no cap, an order with a generous limit waited 4.5 s on empty books, and even on a venue that had halted. It now gives up once it has sent no child for one unit of time, or none of its venues can trade.
Gathering also held a small piece at a new price, which another firm could then take. It now holds only what comes back to a level that the order has emptied. Such a piece can still be lost, but the mean surplus did not show it.
