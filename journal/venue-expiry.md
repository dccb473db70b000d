# Expiries at the venue

50,000 orders that expire together need 50,000 cancels, and none leaves while the routers are down. Withdrawing them early at an assumed 2,000 a second
[still filled 97 children late](large-jobs.md#early-withdrawal-failed-on-a-full-machine).

## The venue ends the child

| Question | Chosen | Why not the other |
|---|---|---|
| Who declares it | The session's `Guarantees`, from the venue's Logon | A term in the desk needs an operator's step on each existing cluster, and could be false. `Guarantees.ALL` leaves it out, because an older adapter may return that and would drop the expiry. |
| Which clock | The venue's, unless it is within 100 ms of ours | Simulated venues are up to a minute off. Always translating would turn 16:00:00 into 15:59:59 on a venue of whole seconds. |
| Whole seconds | Down. Up, with a cancel, if that costs a tenth of the order's life | Always up is always late. Always down leaves an order of 500 ms no life. |
| An expiry that is past on arrival | Nothing is concluded | One venue rejects it, and another runs it as immediate. Both are simulated. |
| No report comes | A query, and a cancel if the child still works | A cancel first costs two messages for each lost report. |
| The flood of reports | Read at once, and given to the ledger as each order has its turn | Applying them as they are read would keep other traders' replies behind them for seconds. |

An amendment cannot change an expiry, so a child's never goes out of date.

## Expiries that were sent too late

A child's expiry is moved by the gap between the venue's clock and the shard's. So a shard whose time is slow takes the venue to be ahead, and the child keeps that error.
At 118e40bb, 6 of 16,000 campaign seeds failed `fill-after-expiry`, and nothing else failed. With three that were found earlier, they have two causes.

| Cause | Seeds, and the fill's lateness in ms | Cure |
|---|---|---|
| Old readings of right clocks | 772001 (110), 4013513 (142), 4022281 (128); 7310009 (152) at 414fc3d8 | In the router |
| Most of the shard's clocks were slow | 3001931 (655), 4000230 (160), 4005815 (218), 4006891 (251), and probably 4010540 (256) | None. The promises exclude it. |

**Old readings.** A router used the best of each other's last three readings. After a pause or a partition, those that had waited came together and pushed out the timely ones,
so every other clock seemed up to 200 ms slow. Now readings that arrive within 100 ms count as one (`PeerClock`). With that alone, 772001 and 7310009 send the same child with the exact expiry.
`MajorityClock` also [waits before it follows others back](changed-checks.md#expiries-at-venues), which covers a new link's first reading. That alone cured 772001 too, but let the time step back by up to 50 ms.

With both, 1,000 seeds were played with no clock skewed, and each router's time was compared with the truth. It was over 100 ms slow once, by 242 ms, on a router that had heard only one other.

**Slow majorities.** A new leader cannot tell these from a venue whose clock is ahead. In 4010540 two clocks were skewed one after the other, but the first router lost power while it was wrong, so its last reading would still have voted.
The simulator's excuse is wider than the cause: once enough routers have been slow at any time in a seed, that whole seed is judged by the older rule alone.

At 92207b8f all of these seeds pass, and so do 21,000 fresh ones. Some now run differently, so they prove less than `WrongClockTest` does.

## Venues that take none

Single runs of seed 96003, with three routers, the venues and the load on four crowded cores. The traders log on a few seconds before the expiry.

| Early withdrawal | Fills after the expiry | The latest | Audit |
|---|--:|--:|---|
| Half the measured rate, 32 orders for each commit to spare bystanders | 336 | 8.1 s | 148 violations |
| Half the measured rate, 128 at once, two runs | 361, 597 | 3.2 s, 6.0 s | passed, 37 violations |
| A third of it, and withdrawn orders left alone | 52 | 0.6 s | passed |
| **That, with 250 ms of cancels left for the expiry** | 21 | 0.25 s | passed |

Measuring was not enough. Withdrawn orders had free size, so each was decided for four times a second, and kept its price for two seconds. Tens of thousands of them
took the thread from the cancels. That is probably also why withdrawals once went at half the pace of cancels. The 52 fills led to leaving the leader
250 ms of cancels for the expiry itself, where it had been a second.

## Bystanders

Each run had eight cores of a 32-core machine to itself, beside three others. Seeds 96003 and 96004. Every run passed the audit.
The first design was kept. The second put kill switches and expiries in the thread's `TimeBudget`, halved their windows, and read venues for 0.15 ms a turn.

| | Own slices | One budget, half the windows |
|---|--:|--:|
| `mass-expiry`: p99 acknowledgement in the timed part, ms | 20, 17 | 13, 16 |
| In its worst second, warm-up included | 76, 60 | 65, 50 |
| Fills after the expiry, and the latest in ms | 9 (82), 1 (24) | 2 (32), 1 (10) |
| `mass-expiry-at-venues`: p99 acknowledgement | 38, 45 | 39, 25 |
| In its worst second | 76, 75 | 69, 51 |
| p99 to done | 419, 461 | 618, 229 |
| Fills after the expiry, and the latest in ms | 4 (11), 7 (13) | 0, 9 (20) |
| `price-fall`: p99 acknowledgement | 42, 107 | 105, 32 |

Both were run again on `90acd375`, the second as `d6199ca3`. Each run had 7 or 8 cores of the same kind of machine, and passed the audit.

| p99 acknowledgement in ms, unless marked | Own slices | One budget, half the windows |
|---|--:|--:|
| `mass-expiry`, seeds 97011 to 97013 | 21, 20, 39 | 21, 24, 20 |
| `price-fall`, the same seeds | 97, 103, 95 | 104, 114, 81 |
| `mass-kill`, seeds 97031, 97032, 97041 and 97042: the timed part | 48, 53, 52, 41 | 27, 35, 27, 33 |
| While the orders were ending | 52, 62, 60, 43 | 29, 46, 32, 36 |
| Until the last had ended, in s | 6.2, 5.9, 6.5, 8.3 | 7.3, 6.6, 7.2, 9.5 |

Neither brings `price-fall` under 50 ms. The second brings `mass-kill` under it, for a second more. But that comparison flatters it: a failover ran on the machine's
other half beside the first design's `mass-kill`, and nothing beside the second's. The first stays, because its slices were added when overloaded leaders
[let children fill after their expiry](compiling.md#results), and the second has not been run in an outage or a flood. So there are still two slicers.

On venues that keep expiries, the late fills can only be of children that take or were rounded up. They were not traced. On the others, most orders are still withdrawn up to about 22 s early.

At `e182cd5f`, on a slower machine of 8 cores and seed 96003, one run of each passed the audit. `mass-expiry` had no fill after the expiry, and a p99 acknowledgement of 27 ms.
`mass-expiry-at-venues` had two within 54 ms, and 51 ms.

## One late fill, traced

A run of a tester's `sick-disks`, seed 8209, had a fill 0.16 s late with no fault in force. Its kept records show a resting child on a venue that keeps no expiries. The cancel was due 100 ms before the expiry, and reached the venue 192 ms after it.
That shard was slow just then, on a crowded machine: another child that was planned 341 ms before the expiry took 314 ms to be written, and its acknowledgement 0.1 s more to be booked. A cancel is committed before it leaves, so it shared that delay.
Logging such cancels ahead of time would spare them the commit, but not a starved thread, and was not built. The manual says that such a child can fill late when its shard is slow.

## Two leads

**A cancel behind newer children** (`desk-day`, seed 1). Cancels now go ahead of new children, and start 100 ms before the expiry. Even so, one run of that plan at c46defcc, on three cores where it asks for four, had a fill 0.32 s late on a venue that keeps no expiries.
That venue and the one other that was examined read no order or cancel from 750 ms before the expiry until 250 ms after it, and the cancel came 1.07 s late. So the shard seems to have stood still, as above. Why is not known, and it was not repeated on quiet cores.

**Fills 11 to 54 ms late on venues that keep expiries.** Those records are gone. The two possible causes were takers with no expiry, and rounding up. [Both are fixed](bugs/d4-trades-after-expiry.md), except for a taker on a venue that cannot refuse a late one.
That is by reading: `mass-expiry-at-venues` was not run again for it.
