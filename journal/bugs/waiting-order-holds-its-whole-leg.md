# An order that waits for a colleague holds the size in front of it (open)

**Found by** the audit, in campaign seed 11008460.

**How it showed.** A sale waited for the desk's own bids at 0.912 to step aside on a slow venue, and meanwhile held 39 at 0.913 in front of them. A later sale passed those over, and got about 18 cents less. The first never took them either.

**Cause.** `SteppingAside` holds the whole leg with no turn, so later orders neither take that size nor wait for it.

**No fix was tried.** It was found too late to check one. The part in front of the desk's own child should be sent at once, and only the rest held.

**Test.** `OpenSeedsTest.sizeInFrontOfAColleagueIsNotKeptFromLaterOrders` is expected to fail. It was not shown on real processes.
