package io.crossvenue.router.shard.replica;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import io.crossvenue.replication.ReplicaStatus;
import java.util.function.Supplier;

/** Notices that a replica may have sat through a time when its shard had no majority, until some leader has dealt with that. */
final class OutageWatch {
    private static final long LOOK_NS = 100 * Time.MILLIS;
    /** Longer than a failover, and shorter than an operator takes to see the outage and pull. */
    private static final long OUTAGE_NS = 3_000 * Time.MILLIS;
    /** After a pause, a follower goes on believing in its old leader for less than this. */
    private static final long STALE_BELIEF_NS = 1_000 * Time.MILLIS;

    private final Loop loop;
    private final Supplier<ReplicaStatus> status;
    private final Runnable duringOutage;
    private long ledAtNs;
    private long believeFromNs;
    private long appliedTerm;
    /** A new process cannot know what it has missed. */
    private boolean unhandled = true;

    /** @param duringOutage is for a leader whose term outlasts the outage, as after a pause */
    OutageWatch(Loop loop, Supplier<ReplicaStatus> status, Runnable duringOutage) {
        this.loop = loop;
        this.status = status;
        this.duringOutage = duringOutage;
        ledAtNs = loop.nowNs();
        believeFromNs = ledAtNs;
        loop.schedule(LOOK_NS, this::tick);
    }

    void applied(long term) {
        appliedTerm = term;
    }

    boolean unhandled() {
        look();
        return unhandled;
    }

    /** This replica leads, and has committed what it makes of the outage. */
    void handled() {
        unhandled = false;
    }

    private void tick() {
        if (look()) {
            duringOutage.run();
        }
        loop.schedule(LOOK_NS, this::tick);
    }

    /** Returns whether an outage has lasted until now. A leader's first entry of its own says what it makes of one. */
    private boolean look() {
        long nowNs = loop.nowNs();
        boolean outage = nowNs - ledAtNs >= OUTAGE_NS;
        if (outage) {
            unhandled = true;
            believeFromNs = nowNs + STALE_BELIEF_NS;
        }
        ReplicaStatus now = status.get();
        if (now.leader() >= 0 && !now.lacksMajority()) {
            ledAtNs = nowNs;
            unhandled &= !(now.role().equals("follower") && appliedTerm == now.term() && nowNs - believeFromNs >= 0);
        }
        return outage;
    }
}
