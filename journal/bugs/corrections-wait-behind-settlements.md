# The list of corrections waits behind finished settlements (open)

**Found by** the audit, in campaign seed 11009365.

**How it showed.** The reports of two busts were lost, and they were booked 17 s late. The manual promises a read of the list every 2 to 4 s. Nothing was lost.

**Cause.** That read joins the back of one queue in `MessageScheduler`, and `SideInquiries.close` leaves a finished inquiry's query there. All 56 queries ahead of it were of settlements that had ended, and the venue took about 5 a second.

**Tried.** With the read at the front of the queue, the seed passed by another course, and reads were at most 4.1 s apart. That came too late to be checked, so it is not in the code. A closed inquiry's query should be dropped as well.

**Test.** `OpenSeedsTest.correctionsAreBookedInTimeBesideManySettlements` is expected to fail. It was not shown on real processes.
