package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import java.util.function.LongSupplier;

/**
 * A clock that runs only while a leader can be reached and can answer. Leases run by it, so that a stall, a partition or
 * an election is never blamed on a trader. The leader proves itself at a steady pace, and a gap between proofs counts for little.
 */
final class ServedTime {
    static final long PROOF_EVERY_NS = 100 * Time.MILLIS;

    /** The most that one outage can take from a lease. */
    static final long GAP_MAX_NS = 2 * PROOF_EVERY_NS;

    private final LongSupplier clockNs;
    private long servedNs;
    private long provedAtNs;

    ServedTime(LongSupplier clockNs) {
        this.clockNs = clockNs;
        provedAtNs = clockNs.getAsLong();
    }

    long nowNs() {
        return servedNs + Math.min(clockNs.getAsLong() - provedAtNs, GAP_MAX_NS);
    }

    /** A majority has just confirmed the leader, and it is taking calls. */
    void proved() {
        servedNs = nowNs();
        provedAtNs = clockNs.getAsLong();
    }
}
