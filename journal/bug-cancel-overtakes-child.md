# A cancel that overtook its child was not repeated for seconds

**Found by** the [stricter audit](stricter-audit.md), in one of 200 simulator seeds of `slow-venues.yaml`.

**How it showed.** A `deadline` venue refused a cancel as unknown, and the child then rested. Its acknowledgement was lost, and it filled until 3.4 s after its order's expiry.

**Cause.** The cancel was repeated only once the venue said that the child lived, and that venue's status lags by 3 s.

**Fix.** If the child is still unacknowledged when its last time of entry passes, `StatusPoller` cancels it once more. Nothing can overtake it then.

**Cost.** One more cancel for such a child.

**What has no fix.** A `none` venue has no such time, so its child is cancelled again only when it is heard of.

**Test.** `ChildEndTest.aCancelThatMayHaveOvertakenItsChildIsSentAgainOnceTheChildHasHadItsTime`.
