# The list of corrections waited behind finished settlements

**Found by** the audit, in campaign seed 11009365.

**How it showed.** The reports of two busts were lost, and they were booked 17 s late. Nothing was lost.

**Cause.** That read joined the back of one queue in `MessageScheduler`, and `SideInquiries.close` left a finished inquiry's query there. All 56 queries ahead of it were of settlements that had ended, and the venue took about 5 a second.

**Fix.** The read is now a page like those of a mass status, which go ahead of queries after a short wait. A child's side query is dropped when its last inquiry closes.

**Test.** `TightLimitsTest.correctionsAreReadInTimeWhileOperatorsSettleChildren`. `OpenSeedsTest` keeps the seed.
