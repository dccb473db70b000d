# A kill missed the children of a shard that had no session

**Found by** a model-run tester of [turns at scarce sessions](../shared-limits.md#a-power-cut-at-such-a-venue).

**How it showed.** A venue lowered the account's sessions from four to three, and dropped them all. Three shards logged on again and traded. After a kill of the desk or of the venue, the fourth shard's 11 children still rested.

**Cause.** A shard that had sent a child in its term never gave way, since it might not get its session back.

**Fix.** Under the desk's kill switch or that venue's, such a shard gives way once its own children have ended. On real processes with four shards, all 35 children were gone 3.7 s after the kill.

**A second cause.** With one session for three shards, seeds 117, 190 and 287 still failed. A shard that has lent its session changes its leader, and a new leader redials far more often than one that has long been refused.
So two shards passed the session between them, and the third never had its turn. In seed 287 that kept the desk shut after a power cut.
While no order can go to the venue anyway, a shard now puts off its redials for one that needs the session more. It does so for at most a minute in each term, since the other may be refused for another reason.

**Cost.** All idle shards leave at once, for 6 s, so the venue may be out of reach for that long after the switch is turned off.

**What stays.** A trader's cancel, an expiry, or a kill of one trader or contract takes no session from a shard that is trading. The runbook therefore says to kill the venue.

**Tests.** `FewSessionsTest.aKillReachesTheChildrenOfAShardWhoseSessionWentToOnesThatTrade`. The campaign draws this too (`ScarceSessions`), and seeds 6 and 25 failed without the fix.
