# Missed elections delayed a leader by 8 s

**Found by** seed 83600010, in a copy of the simulator whose disks hung for up to 20 s longer. **It is open.**

**How it showed.** A follower's disk hung, and the leader was away for 3.6 s. After its return the shard had a sound majority, and no leader until the hang ended, 8 s later.

**Cause.** The hung follower gave pre-votes and no votes, so term after term failed. The old leader heard of four at once, and `Elections` doubled its patience for each, to 7.9 s. It probably had the longest log, so that only it could win.

**Fix.** None has landed. The seed passes if terms that come within one beat count once. That changes the timing of elections, and no scripted test showed the need.

**Cost.** Patience stops doubling at 9.6 s.

**Test.** None. A script with a hung follower and a leader that was away for 1.5 to 5 s passed without the change.
