package io.crossvenue.core.settle;

import io.crossvenue.core.Time;

/** When to ask a venue about a child. No answer here bears on safety. */
public interface QueryTiming {
    /** In place of the time to spare, for a child that nobody is waiting for. */
    long NO_HURRY = Long.MAX_VALUE;

    /** From sending a child, or its cancel, until the first query: as late as still brings the answer in time. */
    default long firstAskNs(VenueTiming venue, long spareNs) {
        long soonest = venue.statusLagNs() + venue.roundTripNs(0.5) * 3 / 10;
        long usual = venue.usualRoundTripNs();
        return Math.max(Math.max(2 * Time.MILLIS, soonest), Math.min(2 * usual, spareNs - usual));
    }

    /** From one query until the next, whether or not it has been answered. */
    default long askAgainNs(VenueTiming venue, int asked) {
        long usual = venue.usualRoundTripNs();
        long step = Math.max(2 * Time.MILLIS, asked <= 2 ? usual / 2 : usual);
        return Math.min(step << Math.min(Math.max(asked - 2, 0), 10), Math.max(step, 500 * Time.MILLIS));
    }

    /** How long a child may take to reach a {@code deadline} venue once it has been committed. */
    default long entryWindowNs(VenueTiming venue) {
        return venue.roundTripNs(0.9) * 5 / 4 + 3 * Time.MILLIS;
    }
}
