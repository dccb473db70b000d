package io.crossvenue.replication.raft;

import io.crossvenue.replication.Options.Gathering;

/** Keeps one kind of message to one follower within a {@link Gathering}. */
final class SendPace {
    private final Gathering gathering;
    private long nextNs;

    SendPace(Gathering gathering, long nowNs) {
        this.gathering = gathering;
        nextNs = nowNs - creditMaxNs();
    }

    /** Not above 0 if one may leave now. */
    long waitNs(long nowNs) {
        return nextNs - nowNs;
    }

    void sent(long nowNs) {
        nextNs = nowNs + Math.max(-creditMaxNs(), Math.min(0, waitNs(nowNs))) + gathering.gapNs();
    }

    private long creditMaxNs() {
        return gathering.burst() * gathering.gapNs();
    }
}
