# The lead bounces when only a leaving replica reaches the venues

**Open.** Campaign seed 62000319 fails at `674533ba`. A move never ends, and traders miss nine corrections, so their totals differ from the venues'.

The seed gives each venue account three feeds, and then grows from three routers to six. After some restarts, router 5 was the only replica of shard 0 that had any feed, and the shard was then moved off it.

Two rules undid each other. `HeldShard` has a leader hand over when the next step takes its replica. `VenueReach` has a leader with no contact hand over at once, and it chose router 5.
The lead came back about 450 times, too quickly for the step to commit.

`CrashInAMoveTest` has a marked test, in which both followers are cut off from the venue. It sees 96 elections in 10 s.

The likely fix, which we have not tried, is for the leaver to keep the lead while no other replica can trade, and for the move to say that it waits for that.
The seed's move would still wait. `SetupGenerator` means to give each router a feed, but does not count those that are added later.
