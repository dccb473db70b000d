package io.crossvenue.core.settle;

import io.crossvenue.core.Knobs;
import io.crossvenue.core.Time;

/** When to ask a venue about a child. No answer here bears on safety. */
public interface Asking {
    /** From sending a child, or its cancel, until the first query. */
    default long firstAskNs(VenueTiming venue, boolean immediate) {
        return Knobs.ASK_FIXED_MS > 0
                ? (long) (Knobs.ASK_FIXED_MS * 1e6)
                : Math.max(
                        2 * Time.MILLIS,
                        Math.max(
                                venue.statusLagNs(),
                                venue.roundTripNs(Knobs.ASK_Q) + (long) (Knobs.ASK_LAG * venue.statusLagNs())));
    }

    /** From one query until the next, whether or not it has been answered. */
    default long askAgainNs(VenueTiming venue, int asked) {
        long step = Math.max(2 * Time.MILLIS, (long) ((asked <= 2 ? Knobs.AGAIN : 1) * venue.roundTripNs(0.9)));
        return Math.min(step << Math.min(Math.max(asked - 2, 0), 10), Math.max(step, 500 * Time.MILLIS));
    }

    /** How long a child may take to reach a {@code deadline} venue once it has been committed. */
    default long entryWindowNs(VenueTiming venue) {
        return (long) (Knobs.WINDOW_TIMES * venue.roundTripNs(0.9) + Knobs.WINDOW_MS * 1e6);
    }
}
