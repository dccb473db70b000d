package io.crossvenue.replication.raft;

import io.crossvenue.replication.ReplicaGroup;

/**
 * How many beats of silence make a replica give up on another. Cold code stalls, so new processes and new leaders get
 * longer. So does a leader whose predecessor barely lasted: if the backlog stalled that one, it will stall this one too,
 * and each further election would only add to it.
 */
final class ElectionTimeouts {
    private static final int COLD_FACTOR = 4;
    private static final int COLD_PROCESS_TIMEOUTS = 25;
    private static final int COLD_LEADER_TIMEOUTS = 5;
    private static final int SHORT_TERM_TIMEOUTS = 25;
    private static final int UNREST_FACTOR = 10;
    private static final int UNREST_TIMEOUTS = 50;

    private final ReplicaGroup group;
    private final long startNs;
    private long coldUntilNs;
    private long shortUntilNs;
    private long unrestUntilNs;
    private int term;

    ElectionTimeouts(ReplicaGroup group) {
        this.group = group;
        this.startNs = group.loop().nowNs();
        this.coldUntilNs = COLD_PROCESS_TIMEOUTS * group.timeoutNs();
    }

    int silentBeatsMax() {
        long ageNs = ageNs();
        return ReplicaGroup.BEATS_IN_TIMEOUT
                * (ageNs < unrestUntilNs ? UNREST_FACTOR : ageNs < coldUntilNs ? COLD_FACTOR : 1);
    }

    /** Whether leaders have lately fallen one after another, so that haste would only add to it. */
    boolean isUnrest() {
        return ageNs() < unrestUntilNs;
    }

    void leaderFound(int inTerm) {
        long ageNs = ageNs();
        if (inTerm > term) {
            coldUntilNs = Math.max(coldUntilNs, ageNs + COLD_LEADER_TIMEOUTS * group.timeoutNs());
            term = inTerm;
            if (ageNs < shortUntilNs) {
                unrestUntilNs = ageNs + UNREST_TIMEOUTS * group.timeoutNs();
            }
            shortUntilNs = ageNs + SHORT_TERM_TIMEOUTS * group.timeoutNs();
        }
    }

    private long ageNs() {
        return group.loop().nowNs() - startNs;
    }
}
