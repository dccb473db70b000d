package io.crossvenue.adapter;

import java.time.Duration;

/**
 * How often a venue may be dialled, and how long its feed may be quiet.
 *
 * @param redialLeast the shortest wait from the end of one session, of orders or of the feed, to the opening of the next
 * @param redialMost the wait doubles up to this while sessions fail to open
 * @param feedSilence the router closes a feed that has not said {@code caughtUp} for this long
 */
public record SessionPace(Duration redialLeast, Duration redialMost, Duration feedSilence) {
    /** For a venue that takes any number of handshakes, and whose feed has a heartbeat every 100 ms. */
    public static final SessionPace BRISK =
            new SessionPace(Duration.ofMillis(5), Duration.ofMillis(100), Duration.ofMillis(400));

    public SessionPace {
        if (redialLeast.toMillis() < 1 || redialMost.compareTo(redialLeast) < 0 || feedSilence.toMillis() < 100) {
            throw new IllegalArgumentException(
                    "redialLeast must be 1 ms or more, redialMost no less than that, and feedSilence 100 ms or more");
        }
    }

    /** The wait that follows this one, if the next session fails to open too. */
    public long nextRedialNs(long waitedNs) {
        return Math.min(2 * waitedNs, redialMost.toNanos());
    }
}
