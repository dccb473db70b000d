# A fill was stamped before its venue made it

**Found by** the testers' checker, twice, on a machine with a load average of about 100.

**How it showed.** A fill's `at` was 1.09 s before its `venueAt`, and an order's end 1.18 s before its venue cancelled the child.

**Cause.** A log entry has one time, that of its first command. A starved leader went on taking commands for over a second before it logged them:
in the first run one time covers 183 versions, and the next is 1.4 s later.

The clock was not the cause. In the two runs, 293 entries held a fill that was over 100 ms newer than their time, and no fill was newer than the next time that was seen.
Children that left in the seconds around each case bore the cluster's time to within 65 ms of their arrival.

**What else it reached.** `enterBy` and a child's sending are judged by the clock itself, so neither could be late by this. But the ledger
took an order whose `expireAt` had passed since the entry began, and `LiveInquiry` judges by a child's stamps whether a venue's "not found" is new enough to let an operator settle it.

**Fix.** A command that comes over 50 ms from the time of the entry at hand begins a new entry. The clock stands still while an order is planned, so a parent stays with its first children.

**Cost.** A stalled leader logs up to one more entry for each 50 ms, and reads its clock for each command. Neither was measured.

**Test.** `EntryStampsTest`. Four of its five cases fail without the fix; the fifth holds that close commands still share a time. The testers' checker was not run again.

## Still open: slow links set the time back

A router takes another's reading as fresh. If the links from a majority all stay slow, their clocks seem slow by that delay, and outvote its own.
An order can then enter that long after its `enterBy`, and expiry goes by the same time. A 410 stays final. No record showed it, and `SlowLinksTest` does.
A fix needs round trips, so that a reading comes with a bound on its age. It was not tried.
