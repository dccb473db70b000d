# A recalled child's end was held for ever

**Found by** a model-run tester, on real processes. It came with [an earlier fix](own-recall-hides-a-cancel-by-hand.md), and was in no release.

**How it showed.** On a FIX venue with `finality: none`, a child's acknowledgement was lost, its order was amended, and the cancel's report was lost too. The venue answered every query with "cancelled", but the order stayed paused.

**Cause.** An answer that shows the end waits for the reply to a cancel that has just left. Such a venue gets a cancel with every query about an unacknowledged child, so each answer had a new cancel to wait for.

**Fix.** No such cancel leaves once an end is held. An answer that comes two round trips after the last cancel is then booked.

Booking the end at the first refusal would be quicker. But with two cancels under way, it would free size that a person had cancelled before the second refusal showed that.

**Cost.** The end waits for one more query.

**Test.** `CancelByHandTest.aRecallEndsThoughTheChildsAcknowledgementAndTheCancelsReportAreLost`.
