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

Three's were [a false 404](bug-cut-off-router-denies-a-new-trader.md), which ended the client early, and [an old book](bug-book-from-before-a-partition.md). The last run came after their fixes.
Ten's two were [the checker's](bug-two-false-alarms-of-the-outside-check.md).
