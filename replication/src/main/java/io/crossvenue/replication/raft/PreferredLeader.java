package io.crossvenue.replication.raft;

import io.crossvenue.replication.ReplicaGroup;
import java.util.function.BooleanSupplier;

/** When a shard's first choice of leader asks to lead again, so that leaders stay spread over the routers. */
public final class PreferredLeader {
    private static final int STABLE_TIMEOUTS = 50;
    private static final int TIMEOUTS_BETWEEN_SHARDS = 5;
    private static final int WAIT_BEATS_MAX = 1500 * ReplicaGroup.BEATS_IN_TIMEOUT;

    private final ReplicaGroup group;
    private final BooleanSupplier cold;
    private int waitBeats;
    private int readyBeats;

    /** @param cold whether it should not ask, as when this process would lead slowly, with code that is not compiled yet */
    public PreferredLeader(ReplicaGroup group, BooleanSupplier cold) {
        this.cold = cold;
        this.group = group;
        int routers = group.membership().founders();

        waitBeats =
                (STABLE_TIMEOUTS + group.shard() / routers * TIMEOUTS_BETWEEN_SHARDS) * ReplicaGroup.BEATS_IN_TIMEOUT;
    }

    /** Returns true if it is time to ask. Each request doubles the wait, so an unsteady router is soon left alone. */
    boolean beat(boolean readyFollower) {
        boolean firstChoice = group.placement().firstChoice() == group.self();
        readyBeats = readyFollower && firstChoice && !cold.getAsBoolean() ? readyBeats + 1 : 0;
        if (readyBeats < waitBeats) {
            return false;
        }
        readyBeats = 0;
        waitBeats = Math.min(2 * waitBeats, WAIT_BEATS_MAX);
        return true;
    }

    /** True on one beat, an election timeout before it asks. */
    boolean asksSoon() {
        return readyBeats == waitBeats - ReplicaGroup.BEATS_IN_TIMEOUT;
    }

    /** The lead has left this router for its slow disk, or because an operator probably means to stop it. */
    void holdBack() {
        readyBeats = 0;
        waitBeats = WAIT_BEATS_MAX;
    }
}
