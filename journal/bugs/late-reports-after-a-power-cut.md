# After a power cut at the peak, reports are heard seconds late

**Found by** a model-run checker, in the outside check's run "Ten" on one machine. After the cut of all, the leader admitted its backlog at about 1,100 orders a second, and heard its venues up to 6 to 9 s late.
The audit found 89 `late-final` on a crowded machine, and one on a quieter one. No order was lost or wrong. No run was made without the cut, or on 0.3.0.

It repeats with the cut of all alone, at the peak with TLS and everything on 7 cores. A build that logged each report's age showed it growing to 12 s, and the audit found 2,753 `late-final`.

## Cause

A slice of new orders grew with the length of the thread's turn, up to 256, however far behind the reports were. Large slices make long turns, so a cold leader had five turns a second.
A turn reads at most 64 KB from a venue, so the leader took 1,100 orders a second and heard the answers to about half. Late answers brought queries, and those more answers.
A flood's slices grew too, so a new leader's first 10,000 orders were not the cause.

What is sent to a venue earns untimed reading, which should have kept the two in step. It had two holes.

- It was all spent on the first buffer of a read. TLS hands a read over in several, so most was lost.
- Without TLS it could cover a whole read. The connection then never looked behind, whatever its socket still held.

## Fix

- Earned bytes are kept until they are used, up to half a read.
- Once one connection has been behind for half a second, a slice is at most 32. After 5 s it is the least: 8, or 1 in a flood.
- That time is now each connection's own. Six venues that were briefly behind in turn had counted as one long backlog.

**What failed.** The least slice from half a second on also ended the fault. But a price's fall keeps reports behind for seconds, and new orders are not its cause.
In `price-fall.yaml` the p99 to an acknowledgement went from 107 ms to 2.7 s, and 2 orders were refused. As kept, it is 91 ms with none refused. Each is one run on 7 cores.
Admitting nothing would starve new orders more, and was not tried.

## Tests

The simulator puts no price on work, so `BusyLeader` runs the real queue and metering on a modelled thread. In `LateReportsTest` its answers were 11 to 24 s late without the fix.
They are now under 2 s, or under 5 s if every order has four children on one venue. `OrderQueueTest` has the price's fall.

**Cost.** A leader that cannot keep up takes fewer orders, and refuses the rest: 1,085 a second for 1,215 in the model.

## Reruns

Everything shared 7 cores of a crowded machine, with TLS. Each run was made once. At the peak the cores are too few even before the cut, and the load itself sent up to 8 s late.

| Faults | Code | Load | Promises: held, broken, untested | The load's audit |
|---|---|---|---|---|
| The cut of all | Before | Peak | The client did not start | 2,753 `late-final`, whose examples are 16 to 46 s after they were due |
| | The first version | Peak | 44, 0, 2 | Clean |
| | As kept | Peak | 44, 0, 2 | **4,532 `late-final`, 113 `not-final`** |
| Three | As kept | 100 a second | 46, 0, 0 | Clean |
| Ten | As kept | 100 a second | 44, 0, 2 | Clean |
| Three, beside Ten | As kept | 100 a second | 45, **1**, 0 | **20 `late-final`** |
| Ten, beside Three | As kept | 100 a second | 41, **3**, 2 | **101 `late-final`** |

- The third run's late orders were still entering 30 s after the traffic, which is [the open fault of clients that repeat](f7-floods-of-clients-that-queue.md#after-the-fix-of-late-reports).
  Judged again with that deadline 60 s later, to tell the two apart, it had no `late-final`. So none ended late for want of its reports.
- In the last two, two clusters shared the cores, and a router took 12 to 20 s to start. So one fault ran into the next, which broke `KEEPS_TRADING`. Ten's seven fills after an expiry and both runs' late orders were not traced to a cause.
  Ten's third break was [a fault of the book](book-counted-an-unsaved-child.md).

## The runs that found it

All had TLS and the desk's peak, with routers in network namespaces and power cuts of disk images. Two earlier runs of "Three" under light load stopped for faults of the script.

| Faults | Commit | Seed | Promises: held, broken, untested | The load's audit |
|---|---|--:|---|---|
| Ten, under light load | 99d1e945 | 3 | 45, 0, 1 | Clean |
| Three | b34654ac | 596783 | 36, 2, 8 | Clean |
| Three | 4e7685d2 | 667761 | 37, 1, 8 | Clean |
| Three | 7a802f04 | 731907 | 45, 0, 1 | Clean |
| Ten | b34654ac | 80720 | 42, 2, 2 | 89 `late-final` |
| Ten, quieter | b34654ac | 80720 | 44, 0, 2 | 1 `late-final` |

Three's were [a false 404](cut-off-router-denies-a-new-trader.md), which ended the client early, and [an old book](book-from-before-a-partition.md). The last run came after their fixes.
Ten's two [seemed to be the checker's](two-false-alarms-of-the-outside-check.md). With the fix, [both runs passed at the peak](../checks-of-0.4.0.md).
