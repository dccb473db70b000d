package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;

/** When to ask a venue about a child. No answer here bears on safety. */
public interface QueryTiming {
    /** In place of the time to spare, for a child that nobody is waiting for. */
    long NO_HURRY = Long.MAX_VALUE;

    /** A slow spell may be over long before a wait that was set during it. */
    long UNHURRIED_MAX_NS = 2_000 * Time.MILLIS;

    /** Why a query may need repeating soon. */
    enum Haste {
        /** No trader is waiting for an immediate order to end. */
        NONE,
        /** The answer may be late or lost. */
        AWAITED,
        /** It may also have overtaken the child, or beaten the venue's status store. */
        TOO_EARLY
    }

    /**
     * From sending a child, or its cancel, until the first query: as late as still brings the answer in time. A reply that
     * is plainly overdue is asked for sooner, since the order may need the time for another round. An order that has missed
     * the goal already gains too little from a query that is probably needless.
     */
    default long firstAskNs(VenueTiming venue, long spareNs) {
        long usual = venue.usualRoundTripNs();
        long soonest = Math.max(2 * Time.MILLIS, venue.statusLagNs() + venue.roundTripNs(0.5) * 3 / 10);
        if (spareNs == NO_HURRY) {
            return Math.max(soonest, Math.min(2 * usual, UNHURRIED_MAX_NS));
        }
        return Math.max(soonest, spareNs < 0 ? usual : Math.min(usual * 5 / 4, spareNs - usual));
    }

    /** From one query until the next, whether or not it has been answered. */
    default long askAgainNs(VenueTiming venue, int asked, Haste haste) {
        long usual = venue.usualRoundTripNs();
        long first = switch (haste) {
            case NONE -> usual;
            case AWAITED -> usual / 2;
            case TOO_EARLY -> usual * 2 / 7;
        };
        long step = Math.max(2 * Time.MILLIS, asked <= 1 ? first : usual);
        return Math.min(step << Math.min(Math.max(asked - 2, 0), 10), Math.max(step, 500 * Time.MILLIS));
    }

    /** How long a child may take to reach a {@code deadline} venue once it has been committed. */
    default long entryWindowNs(VenueTiming venue) {
        return venue.childsTrip.ns() + 3 * Time.MILLIS;
    }
}
