# A cancel that overtook its child was not repeated for seconds

**Found by** the [stricter audit](../stricter-audit.md), in one of 200 simulator seeds of `slow-venues.yaml`.

**How it showed.** A `deadline` venue refused a cancel as unknown, and the child then rested. Its acknowledgement was lost, and it filled until 3.4 s after its order's expiry.

**Cause.** The cancel was repeated only once the venue said that the child lived, and that venue's status lags by 3 s.

**Fix.** If the child is still unacknowledged when its last time of entry passes, `ChildCancels` cancels it once more. Nothing can overtake it then.

A `none` venue has no such time, and was at first left as it was. There a cancel now goes with each query about the child, about twice a second, until the venue tells of it or an operator settles it.
It no longer depends on the status lag, or on an answer that may be lost. A timer for each child was rejected, since cancels go first, and [stuck children would close the venue again](d11-stuck-children-close-a-venue.md).
The audit excused any late fill of such a child. It now allows a second and a round trip from its arrival, and time in which the venue was short of queries.

**Cost.** One more cancel on a `deadline` venue. On a `none` venue, stuck children whose orders have stopped can use twice their share of the messages: up to half.

**What has no fix.** The child can trade as it arrives, and until the next cancel: see [late-children.md](../late-children.md#what-no-router-can-prevent).

**Tests.** `ChildEndTest.aCancelThatMayHaveOvertakenItsChildIsSentAgainOnceTheChildHasHadItsTime` and `whereAChildCanArriveAtAnyTimeItsCancelIsRepeatedUntilTheVenueTellsOfIt`.
