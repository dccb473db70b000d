# An order did not wait for an earlier order's second try

**Found by** the audit, in campaign seeds 9300573 (at `7a802f04`), 10002272 (at `d0269144`), and 10005583, 10005631 and 10006035 (at `fd19cdd0`).

**How it showed.** An `ioc` order waited while an earlier order's child was aimed at the only size within its limit. That child was lost or rejected, and the earlier order sent another.
The waiting order ended at once with nothing, or paid more elsewhere. The second child failed too, and the size stayed on the book.

**Cause.** An order doubts only the claims that were made before its own turn. A retry had a new turn, so its claim counted as certain.

**Fix.** A child is a retry if its order's last child on that venue failed, or has gone unanswered for two round trips. Every other order doubts a retry's claim, within the same 2 s.
At first only newer orders did. Seed 10100001 of `desk-peak` then showed an order whose own child had missed, and that waited for a later order's first try and not for its second.

**What failed.** Doubting every child of an older order. Each order of a crowd would then wait for the one before it, a round trip apiece, and two of `SharedLevelTest`'s cases showed that.
Counting a child as a retry while the last was simply on its way did much the same: `hot-contract`'s p99 was 325 to 1,217 ms, against 183 and 262 on the same two seeds now.

**Cost.** One more round trip of waiting for each retry.

**Tests.** `SharedLevelTest.itWaitsForTheEarlierOrdersSecondTryToo` and `anOrderWhoseChildMissedWaitsForALaterOrdersSecondTry`.
