package io.crossvenue.replication.recovery;

import java.time.Instant;

/**
 * The term from which a shard goes on when its log may be an old one: the seconds since a fixed day. Elections are
 * rarer than seconds, so it is above every term of the history that may have been given up. A disk of that history
 * then never has the newest log, and no position stands for two different entries.
 */
final class TermFloor {
    private static final long ORIGIN_SECONDS =
            Instant.parse("2026-01-01T00:00:00Z").getEpochSecond();
    /** However wrong a clock is, it leaves terms for elections. */
    private static final int HIGHEST = Integer.MAX_VALUE / 4 * 3;

    private TermFloor() {}

    static int at(long wallMicros) {
        return (int) Math.max(0, Math.min(HIGHEST, wallMicros / 1_000_000 - ORIGIN_SECONDS));
    }
}
