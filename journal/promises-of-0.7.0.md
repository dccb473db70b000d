# The promises of 0.7.0

A model-run tester who wrote none of the release listed what the brief and the manual promise, recorded what clients sent and got while real routers failed, and checked that against the venues' own records.

**The brief's five promises held in every run, though in one starved run [92 orders ended late](#orders-that-ended-late). Three smaller promises broke.** [Slices could be counted from before the submit](bugs/slices-count-from-a-shared-time.md), which is fixed. [A cancel-all can reach a few milliseconds too far](#a-cancel-all-reaches-a-few-milliseconds-too-far), which is open. [Starved routers let two live leases lapse](#leases-on-starved-routers), which is a known issue.

## Method

Everything ran on ten cores, often two runs at once, with the optimising compiler off. The host withheld up to half of that CPU in some samples, so the times say little. The scripts are not in this repository.

| Checker | Its load | It judges |
|---|---|---|
| **O**: [the outside check](../docs/outside-check.md), with its limits on time | Two clients at 20 orders a second each, over HTTP and FIX. The second trades only on added shards. | Its 54 promises |
| **N**: a new one, in Python | About 30 orders a second from two brokers, stops on markets that it moves itself, twelve traders who lose past a limit, and an operator who gives and changes results | What O leaves out |
| **T**: the testers' checker of earlier releases | 75 orders a second from 24 traders, with bots, an operator and an auditor | The promises as 0.5.0 worded them |
| **A**: [the audit](../docs/scenarios.md#the-audit) of `run` | 200 orders a second for 5,000 customers, with dollars, icebergs, slices and stops | Its violations |

O sends slices and stops, but judges neither their schedule nor their trigger. It also has no check of accounts' positions, settlements, the loss limit or a child that belongs to no order, and lists nothing on an added shard. N was written for those.

O and N shared a cluster of two shards and five faulty venues, which busted 2% of fills. A kill, a pause, a partition or an empty disk struck just after each shard was asked for.
Each router had its own disk image, and an old disk was one from before any shard was added. Partitions dropped packets in silence, and a power cut dropped all that was not synced.

## Every run that was started

All seeds were fresh. The runs above the first bold row were on `1a0035f7`.

| Run | Seed | Faults, and shards added | Orders entered | Verdict |
|---|--:|---|--:|---|
| O and N, mixed | 1402154 | Kill, pause, partition, empty and old disks, cut venue, loss of a majority, kill of all; 3 | 8,773 | All held |
| O and N, power | 1011579 | Power cuts of one and of all, old disk, one-way partition, children held up, 25 short pauses, paused majority, cut venue; 3 | 7,639 | All held |
| O and N, eight | 1744723 | Kills, pauses, partitions, empty disk, kill of all; 8 | 10,139 | All held |
| O and N, outage | 1121999 | 33 s without a majority, kill, pause, partition, empty disk, wrong clock; 2 | 4,879 | All held |
| O and N, moves | 1205940 | A fourth router, two moves with a fault in each, kill, old disk, partition, kill of all; 2 | 5,723 | All held |
| T, `crashes` | 1630148 | 12 kills, pauses and stops | 10,170 | All held |
| T, `disks` | 1940542 | Power cuts, and empty, old, damaged and full disks | 8,123 | **A cancel-all ended a later order.** One [other report](#reports-that-were-not-faults). |
| T, `network` | 1096204 | 10 partitions, cuts and wrong clocks, over TLS | 8,838 | One [report](#reports-that-were-not-faults) |
| A, `chaos` and a lost majority | 1191178 | 3 | 31,158 sent | Clean, but starved: 4,572 were turned down, and the median order took 10 s |
| A, the same, with the cores to itself | 1713806 | 3 | 34,218 sent | **One `slice-early`** |
| A, `growth` | 1622921 | Three routers become six, with a kill, a pause and an empty disk; 2 | 16,655 sent | **Three `slice-early`** |
| A trial of held-up cancel-alls | | 110 pauses of a follower | 110 | See below |
| **With the fix for slices, and the release's other last fixes through `810f464c`** | | | | |
| O and N, mixed | 1517366 | As the first | 8,321 | All held |
| A, `growth`, beside that run and a spoiling | 1009591 | As above | 14,240 sent | **92 `late-final`**, [while starved](#orders-that-ended-late) |
| A, `growth`, with the cores to itself | 1535167 | As above | 16,712 sent | Clean |
| **On the final code, `fb85f358`** | | | | |
| O and N, mixed, on eight crowded cores | 1229526 | As the first | 19,296 | **Two live bots [lost their leases](#leases-on-starved-routers).** All else held. |

T excused 15 orders that an operator had to settle on a venue with no finality, and 22 late fills during faults at venues that keep no expiries. The manual admits both.

## The verdicts

"Held" means that no run broke it, in at least one that had the occasion.

| Promise | Verdict | By |
|---|---|---|
| **The brief, the README and [the promises](../docs/promises.md)** | | |
| An acknowledged order is kept and ends. | Held. In one starved run, 92 ended past the audit's 30 s. | O N T A |
| No order fills more than its size. | Held | O N T A |
| No child reaches a venue twice, and no fill breaks the limit, net of its fee. | Held | O N T A |
| The filled size only grows, and never leads the venues. Busts show as corrections. | Held | O N T A |
| Without a majority or a venue, routers refuse or pause. | Held | O T |
| After over 30 s without a majority, nothing trades until `admin reopen`, even after a failover. | Held, once | N |
| Every child stems from a submit. The desk never crosses itself. | Held | O N T |
| **[The API](../docs/api.md)** | | |
| A repeat is the same order, and other terms get 409. A 4xx or 503 saved nothing. | Held | O N T |
| Nothing enters after `enterBy`, and a 410 is final. | Held | O T |
| A saved cancel or amendment holds. Each change of a batch has its own true status. | Held | O T |
| A final order never changes, and agrees with the venues. | Held | O N T |
| Reads never go back. A stream resumes on any router and misses nothing, whole or small. | Held | O N T |
| An export by cursor gives each row once. | Held | N T |
| An order in dollars spends no more than its amount, `spent` and `size` are true, and it is `filled` only when the rest buys nothing. | Held | O N A |
| FIX tells each fill and end, with one story for each ExecID. | Held | O T |
| A cancel-all ends earlier orders, and a silent bot's lease lapses. | Held | O T |
| A live bot keeps its lease. | **Broken** twice, in the most starved run | O |
| A cancel-all spares an order that was decided over 150 ms after it. | **Broken**, by up to 6 ms | T |
| A stream's gap after lost history, the limits on capacity, streamed books, `limitToTake` | Untested | |
| **[Brokers](../docs/brokers.md)** | | |
| Each account has its own size and cash, even under a name that another broker uses. | Held | N A |
| A close never passes flat, and `--position` binds each account. | Held | O N A |
| `?account=` narrows positions, orders, fills and settlements. An unknown account is empty. | Held | N |
| A customer trades with other customers only where the venue allows it, and never with itself or the desk. | Held | O A |
| Settlements come once by cursor and add up, through changed and withdrawn results. `+4470` gets its apostrophe. | Held | N |
| Changing the role, adjustments by account, a broker's room, cursors after a restore | Untested | |
| **[Icebergs, slices and stops](../docs/working-orders.md)** | | |
| No more than `displaySize` rests, and the hidden size still takes. | Held | O N A |
| `released` only grows, bounds the fills, and reaches the whole size. | Held | N |
| Slices keep to their schedule. | **Broken** for 4 orders, and fixed | A |
| A stop sends nothing before its price, triggers once that is reached, and stays triggered. | Held. Between faults the slowest took 629 ms. | N A |
| The desk's own bid hides no trigger, and `distance` is checked at the trigger. | Held | N |
| A stop takes its position from a resting close. | Held | N |
| Stops trigger oldest first, and not for 2 s after a start. A halt holds slices back. `arrivalCost` is right. | Untested | |
| **[Risk controls](../docs/risk.md)** | | |
| A loss over the limit, summed over shards, is a breach, and no other loss is. | Held. It took at most 1.8 s. | N |
| A breach cancels orders and refuses new ones, on added shards too, but closes go on. | Held | N |
| It lasts through failovers and restarts until it is lifted, and the loss then counts afresh. It does not bind brokers. | Held | N |
| Kill switches, limits on size and position, and revocations hold on every router. | Held | O T |
| The day's end, a breach while one shard is away, a pick between copies | Untested | |
| **[Growth](../docs/growth.md)** | | |
| A shard is added while the desk trades and a router fails. A repeat adds nothing, and a ninth is refused. | Held | N |
| Earlier cursors stay valid. A router whose disk is older than a shard catches up. | Held | O N |
| A contract keeps its shard, another gets 409, and a reserved shard gets only those that name it. | Held | N |
| Routers are added and replicas move, with a crash meanwhile. | Held | N A |
| Zones, five replicas, retiring a router or a venue, a forgotten shard | Untested | |

No run restored a majority's backups, used Kalshi's adapter or separate machines, or came near the desk's peak.

## A cancel-all reaches a few milliseconds too far

An order was sent 152.3 ms after a cancel-all, which its router took up 207 ms late. The cancel ended it, though [the manual](../docs/bots.md#cancel-all) calls it safe after 150 ms.

A trial paused a follower, sent it a cancel-all, and sent an order to the leader 145 to 171 ms later. Of 110 orders, five were ended though they came after 150 ms, the last at 155.6 ms. Two were spared at 147 and 149 ms.
`CancelReach` counts exactly 150 ms between two dates, and this kernel gives each date only to its tick of 4 ms.

It was not fixed. The 150 ms are the margin for clocks that keeps an earlier order from surviving a confirmed cancel, which would be worse. A reach of 140 ms, with a 503 for the orders just beyond it, could keep both, and was not built.
`MassCancelOrderTest.itSparesThemAlsoWhenTheKernelDatesItOneTickLate` is expected to fail.

## Orders that ended late

In run 1009591 six cold routers had 0.4 to 0.7 cores each, and the median order took 8 s. Traders heard of 92 orders' ends more than 30 s late, one of them by 63 s. Every order ended, and the audit found nothing else.
Two were traced. Both came over FIX, and their traders heard the end 35 s or more after it was due. The run recovered at about the time when the spoiling stopped. This looks like [the known issue](../docs/known-issues.md) of routers that are short of CPU, but that was not proven.

## Leases on starved routers

Run 1229526 shared its cores with other checks. The machine's load average reached 180, and a router took up to 71 s to be ready after a restart. O reported that two leases of 2 s had lapsed while their bots kept trying, which cancelled six orders.
One lapsed after the kill of all, while renewals took up to 4 s and none had yet succeeded. The other lapsed with one router down, while renewals took up to 3 s.
[The known issues](../docs/known-issues.md) admit this for routers that are short of CPU. The leaders' own timers were not traced. The script's time limit was suspended so that this run could finish, and no time was left for a second on the final code.

## Reports that were not faults

- **Three answers to FIX mass cancels had MassCancelResponse 0.** One was to a resent copy, with orders sent 155 and 167 ms after the original. Two were for one cancel just after a reconnection, and were not traced further. [The manual](../docs/bots.md#over-fix) allows that answer when an order is in doubt, and T does not know that rule.
- **One line of the audit trail had a key's id, but no trader or terms.** The key was issued and revoked while that router was cut off, so it never knew the owner. The request got 503.

## The checks can fail

The record of run 1402154 was spoiled, one way at a time. N noticed all 29 spoils, each by the check that it was aimed at. They included a doubled fill, an early slice, an early trigger, a lost settlement row and a forgotten breach.
O noticed all 8: a child or a fill twice, a fill that never happened, a fee past the limit, a larger child, another customer's name, a missing order, and an order taken with no majority.
N's stories, such as the stop behind the desk's own bid, were added after the first two runs and were not spoiled. A first spoiling of T's record ran out of time. A second tried four spoils, and T noticed all.

## A wrong guess

`slice-early` first looked like a lagging clock, since a restarted router was just linking. But in the first five runs of N, 97 of 19,242 orders had a `createdAt` over 5 ms before they were sent, often with no fault near. That pointed to the shared entry.
N itself missed the bug, because it counts slices from `createdAt`.
With the fix, none of its 495 sliced orders was dated before it was sent. Before, 50 of 2,376 were.
