package io.crossvenue.core.settle;

import io.crossvenue.core.Time;

/** When to ask a venue about a child. No answer here bears on safety. */
public interface Asking {
    /** From sending a child, or its cancel, until the first query. */
    default long firstAskNs(VenueTiming venue, boolean immediate) {
        return Math.max(2 * Time.MILLIS, venue.roundTripNs(0.9) + venue.statusLagNs());
    }

    /** From one query until the next, whether or not it has been answered. */
    default long askAgainNs(VenueTiming venue, int asked) {
        long step = Math.max(2 * Time.MILLIS, venue.roundTripNs(0.9));
        return Math.min(step << Math.min(Math.max(asked - 2, 0), 10), Math.max(step, 500 * Time.MILLIS));
    }

    /** How long a child may take to reach a {@code deadline} venue once it has been committed. */
    default long entryWindowNs(VenueTiming venue) {
        return 2 * venue.roundTripNs(0.9) + 20 * Time.MILLIS;
    }
}
