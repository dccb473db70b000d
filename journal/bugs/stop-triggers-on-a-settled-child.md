# A stop triggered on the desk's own children, which an operator had settled by hand

**Found by** the stricter audit, in campaign seed 494 at `ee8443a42`. **It is open,** and that seed passes now only because the draws have shifted.

**How it showed.** Two children of 2 and 1 were on their way to rest at 0.75 on cedar. The campaign's hasty operator settled both as unfilled, and the router then cancelled them. The feed, which lags 61 ms, showed the first one's 2. No other firm offered anything, but two buy stops triggered at 0.75.

**Cause.** A child that is settled by hand leaves the desk's books with no claim on its level, so its size passes for another firm's. The operator's word was false, but that is an easy mistake, and the router knows that the venue has not confirmed it.

**A wrong guess.** We first blamed `LookAlikes`, and a claim that ended too soon. Printing each child's end showed that there never was a claim.

**The fix to try.** Keep such a child's level in doubt until its venue has given a final answer, and the feed has passed that.

**Test.** `OneMarketTest.aChildThatWasSettledByHandAndLivesOnTriggersNothing`, which is marked as expected to fail.
