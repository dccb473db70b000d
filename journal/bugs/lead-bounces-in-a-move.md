# The lead bounces when only a leaving replica reaches the venues

**Fixed.** Campaign seed 62000319 failed at `674533ba`. A move never ended, and traders missed nine corrections, so their totals differed from the venues'.

The seed gives each venue account three feeds, and then grows from three routers to six. After some restarts, router 5 was the only replica of shard 0 that had any feed, and the shard was then moved off it.

Two rules undid each other. `HeldShard` has a leader hand over when the next step takes its replica. `VenueReach` has a leader with no contact hand over at once, and it chose router 5.
The lead came back about 450 times, too quickly for the step to commit.

With both followers cut off from the venue, `CrashInAMoveTest` saw 96 elections in 10 s.

| Option | Verdict |
|---|---|
| Never hand the lead to a leaver | Not built. The move would end, and could leave a shard that trades nowhere. |
| The leaver keeps the lead while no other replica can trade | Our first idea, and too narrow. `VenueReach` also hands back for one venue among several. |
| **The step waits while the leaver has better contact than every other ready replica** | Chosen. It is the comparison by which the lead would come back, so the two rules cannot disagree. |

The leaver reports the stage `INDISPENSABLE`, whether it leads or follows. The move says what it waits for, and other shards take their steps meanwhile. To move it all the same, an operator stops the leaver.

## Fewer feeds than routers

The seed's move still waited, and rightly, since the other routers had no feed. We first stopped the campaign from limiting feeds in a seed that adds routers, because a router refuses a file that needs too many.
That was wrong: the file need not state the limit. The draw is back. Of about 50 such seeds from 83000000 on, 83000823, 83001064 and 83002792 had a move that waited for good.

| Option | Verdict |
|---|---|
| End the move anyway | Not built. The shard would trade nowhere. |
| Routers lend or relay feeds to each other | Not built. It is a second queue of turns, for a shortage that delays no cancel: those need no feed. |
| **The move says to check the number of feeds** | Chosen. The simulated operator asks the venues for more only if it reads that, and only 15 s after the faults have ended. The move must then end within the usual time. |
