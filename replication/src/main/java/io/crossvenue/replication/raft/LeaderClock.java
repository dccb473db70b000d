package io.crossvenue.replication.raft;

import java.time.Clock;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;

/**
 * MicroRaft's clock. All that it decides is whether a follower still trusts its leader and so refuses ballots. It stands
 * still until {@link Elections} gives up on the leader.
 */
final class LeaderClock extends Clock {
    static final int TIMEOUT_S = 1;

    private Instant now = Instant.ofEpochSecond(TIMEOUT_S);

    void expire() {
        now = now.plusSeconds(TIMEOUT_S);
    }

    @Override
    public Instant instant() {
        return now;
    }

    @Override
    public ZoneId getZone() {
        return ZoneOffset.UTC;
    }

    @Override
    public Clock withZone(ZoneId zone) {
        return this;
    }
}
