# What may leave for a venue at once

**Problem.** Only a venue's message limit paced cancels and queries. With no limit, a kill switch on 30,000 orders wrote them all in one
turn, passed the session's 4 MiB send buffer and hung up. Each logon then wrote every cancel again, ahead of the queries that would have
shown the children ended. The worst run had 42 logons in 9 s, and 20,002 orders that never ended.

Three routers and one venue with no limit ran on four cores, with the default faults. Each figure is one run, and times include starting
the command line. "Stalled" means that the venue read nothing for the first 3 s.

| Design | Orders | Sessions lost | Cancels read | All ended after |
|---|--:|--:|--:|--:|
| 0.2.0 | 30,000 | 4 | 67,226 | 6.5 s |
| 1,000 messages in 5 ms, and none while 1 MiB waits for the socket | 30,000 | 0 | 47,903 | 7.7 s |
| The same, stalled | 100,000 | 9 | 510,046 | 23.1 s |
| **1,000 in 5 ms, and 2,000 cancels and 2,000 queries unanswered**, stalled | 100,000 | 0 | 100,000 | 17.5 s |

The run of 0.2.0 overran its buffer three times and then got through, so the livelock depends on timing.

**What failed.** Watching our own socket protects only our own buffer. The venue took in all that the kernel had queued, and then hung up
itself, presumably because its answers overran its buffer. It also needed a new call in every adapter. A window of unanswered messages
bounds both directions, for any adapter. It also lets queries out while cancels still wait, so each logon ends some children.

A turn of 250 messages let repeated queries crowd out the sweep after a logon, in a test with 1,000 children. At 1,000, a logon with a book of
that size is as quick as before.

**Children** that wait for a slow commit are written together, so at most 4,000 may wait for one venue.

**A query that cannot leave sleeps.** Its child used to wake every few milliseconds, and after a second woke its order too: up to 440,000
decisions a second in one flood. It now wakes when it becomes stuck, and every 5 s after that.

**Still open.** A kill switch stops its orders in one step. With 100,000 that cost two elections in each run.
