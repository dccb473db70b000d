# One crash during a replica's move stopped the shard

**Found by** model-run testers of the docs and of a first pass. With four routers, a follower was killed just as a replica moved. Cancels got 503 until it was back.

**Cause.** A newcomer got its vote by [recovering](../majority-recovery.md), as a lost disk does. That needs both other replicas of three, and the leaver had already stopped.
Going from three replicas to five had the same fault: the newcomers needed all three.

**Fix.** A newcomer inherits (`Inheritance`, `Bequest`). It recovers only if that fails, or has had no answer for 2 s.

- **A move.** The leaver stops for good, syncs, and hands over its log, term and generations. The newcomer goes on with the *same* life, so nothing was forgotten and nobody need be asked.
  If a recovery has meanwhile begun a later life of that rank, the heir is an old machine that returns, which the protocol already shuts out.
- **An added rank** has made no promises. It begins at generation 1, below any claim, with the newest log and the highest term of two of the three former replicas.
  They answer only once they count by five, and they answer twice, so both did at one moment. Replicas link only if they count the same number, so from then on nothing commits or is elected on two of three.
- **Once only.** A bequest is kept in memory, and goes to the first process that asks. Two processes cannot both have the leaver's, nor both have two of three.
  Otherwise a newcomer that lost its disk would inherit again, without what it had promised since.
- A newcomer that has claimed a generation, or told a peer that it is empty, no longer inherits.

**Passed over.**

| Option | Why not |
|---|---|
| Count the leaver's answer in the newcomer's recovery | With two machines under one number, one could finish a recovery unseen between the other's rounds, and the second would then supersede it with the leaver's older log. |
| Put the epoch on every Raft link | Ranks and generations already make a move safe, and each step would cost an election. Only the number of replicas matters. |
| Keep the bequest on the leaver's disk | A restored backup would give it twice. |

**What failed.** The heir's random name was at first too large for the wire in half of all processes, which fell back to a recovery. The first tests all had one lucky seed. They now have 44.

**Cost.** `admin replicas 5` drops each shard's Raft links once, for about 50 ms or one election. A leaver that restarts at the step delays the newcomer by 2 s.

**What stays.** If the leaver or the newcomer stops at the step, the newcomer is the shard's one lost disk until it has recovered. A second crash in those seconds stops a shard of three until that router is back.
By reading only: the newcomer gets finished orders from the replicas that stay, and not from the leaver. If one of those crashes while the other lags far behind, it can wait for a few that it had yet to copy.

**Tests.** `CrashInAMoveTest`, `NewcomerTest` (each router, at eleven moments, in both kinds of step) and `InheritanceTest`.
Sixteen guards were removed one at a time, and each removal failed a test.
