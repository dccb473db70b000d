# Beside a hung disk, a candidate that could not win kept the one that could from standing

**Found by** seed 83600010, in a copy of the simulator whose disks hung for up to 20 s longer.

**How it showed.** A follower's disk hung, and the leader was away for 3.6 s. After its return the shard had a sound majority, and no leader until the hang ended, 8 s later. A script then had none for 30 s.

**Cause.** The hung follower gave pre-votes and no votes, so the other follower started term after term. The old leader had the longest log and refused its vote. Yet each new term set its timer again, to a doubled patience, so the other always stood first.

**Fix.** A term in which a replica has not voted does not count as its failure, and it waits only one timeout.
That changes when a replica asks for pre-votes, and nothing else. Who gets a vote, when it is synced and what commits are as before, so a term still has one leader, who has every confirmed entry.

**What failed.** Counting terms that come within one beat once made the seed pass. It left the script leaderless when only the leader's outgoing links were cut, since it then hears each term as it begins.

**Cost.** On slow disks, a replica with a longer log may interrupt an election that another would have won. Its own candidacies still double its patience.

**What stays.** Of about 180 scripted returns, the slowest committed after 3 s. That router had been paused. Most took under 1.5 s.

**Test.** `HungDiskTest.aCutOffLeaderWithTheLongestLogIsElectedSoonAfterItsReturn`. Five of its seven cases fail without the fix. The seed passes with it, on the build that found it.
