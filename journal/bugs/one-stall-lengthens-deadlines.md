# One stall lengthened the deadlines of later children

**Found by** the audit, in campaign seeds 10007866 at `d32b1af9`, and 11000595 and 11002230 at `6025e571`.

**How it showed.** `ioc` orders ended 3.3 to 5.3 s after their time. A `deadline` venue had lost a child of each, and these were settled only after 4.1 to 7.7 s.

**Cause.** Such a child holds its size until its last time of entry. That allowed twice the p99 of the last 256 commits, and 1.25 times the p90 of the last 256 trips.
One stall holds up many children, so it set those quantiles until hundreds more had been sent, however long that took.

| Seed | Stall | p99 of a commit | p90 of a trip |
|---|---|--:|--:|
| 10007866 | No majority for 1.9 s | 1,874 ms, with a median of 3 ms, and the same 4.5 s later | Not raised |
| 11000595 | Routers paused, and no majority for 2.5 s | 2,583 ms | 1,661 ms |
| 11002230 | A router cut off for 1.7 s | 1,810 ms, with a median of 8 ms, 6 s later | 34 ms |

**Fix.** `Stalls` counts either quantile as at most 250 ms, unless nothing has ever been quicker, or one slow sample began after another had ended. So one stall adds at most 0.8 s.
Slow commits are forgotten after 8 quick ones, and slow trips after 256. The length of a deadline has no bearing on safety, since the intent fixes it.

**What stays.** Two separate stalls among a venue's last 256 trips still count in full. They look like a venue whose orders are slow while its queries are quick, and a short deadline would make that venue refuse every child.
For that reason the median cannot bound the allowance either. Commits that stall twice count in full for the next 8 children.

**Cost.** Where a quick log or venue slows to over 250 ms, one more round of children may miss their deadlines and be routed again. Below that, nothing changes.

**Test.** `LateChildrenTest.aLostChildIsSoonSettledThoughTheLogOnceStalled`, `...ThoughTheVenueOnceStalled` and `twoStallsOfTheLogAreForgottenAfterAFewQuickCommits`. `...ThoughTheVenueStalledTwice` is expected to fail.
All three seeds pass with the fix, though it changes their course. It was not shown on real processes.

**Later.** [One backoff rule](../deadlines-by-backoff.md) replaced `Stalls`, and forgets two stalls as well.
