# A resting order kept size from others while its cancel went unanswered

**Found by** the audit, in campaign seed 10001364 at `d0269144`.

**How it showed.** A `gtd` order cancelled its resting child to take an offer elsewhere. The confirmation was lost, on a venue whose status lags by 1.5 s, and the order expired meanwhile.
For all that time it claimed the offer. An `ioc` order of 500 ms waited for half of its time, and then paid up to two cents more for each contract.

**Cause.** A move's claim ended only when the child was back or counted as stuck. So other orders waited for a late acknowledgement, and for an order that could no longer trade.

**Fix.** The claim ends when its order stops, or after two of the venue's usual round trips and 100 ms.

**Cost.** An order whose cancel is answered late can lose the size to a later one, and then rests again at the back of the queue.

**Test.** `SharedLevelTest.itIsFreeOnceThatOrderIsCancelledOrItsVenueIsLateToAnswer`.
