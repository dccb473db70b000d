# A colleague's fill passed for free size until the feed showed it

**Found by** the stricter audit, in seed 5 of `BaselineTest`, and traced by a model-run reviewer.

**How it showed.** 377 of a colleague's resting 444 filled. An order planned on those 377, asked the colleague to step aside, lost the next best size to a later order, and ended with nothing.

**Cause.** The desk's own size shrank with the report, while the feed still showed all of it.

**Fix.** That size counts as taken, and in doubt, until the feed has passed the report's time.

**What failed.** The developer first took it for the audit's mistake, and loosened the check (`75c440da`). The review showed otherwise, and that was reverted.

**Cost.** An order can wait for the feed after a colleague's fill at a price that it wants.

**Test.** `SharedLevelTest.aColleaguesFillThatTheFeedHasYetToShowIsNoOtherFirmsSize`.
