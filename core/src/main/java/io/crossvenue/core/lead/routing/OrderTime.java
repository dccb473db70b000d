package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.VenueExpiry;
import io.crossvenue.core.order.OrderOptions;
import io.crossvenue.core.order.Terms;

/**
 * The time that an order has, at one moment. All its waits share it.
 *
 * @param leftNs how much longer it may send children. A standing order always has as long as a new immediate one.
 * @param waitNs how much longer it may wait for a better price
 * @param keptNs how long it has left once it stops waiting, to take what there is
 * @param sendForNs how long a child that is proposed now may wait to be written
 */
record OrderTime(long leftNs, long waitNs, long keptNs, long sendForNs) {
    /** An immediate order stops sending after this long, unless its trader gave another time. */
    static final long WORK_FOR_NS = 5_000 * Time.MILLIS;

    /** An immediate order keeps this much of its time, and a standing one the next. Neither keeps more than half. */
    private static final long LAST_ROUNDS_NS = 500 * Time.MILLIS;

    private static final long BEFORE_EXPIRY_NS = 2_000 * Time.MILLIS;

    /** However short an order's time, its first children have this long to commit and reach their venues. */
    private static final long FIRST_ROUND_NS = 100 * Time.MILLIS;

    static OrderTime of(Terms terms, long createdAtMicros, long ageNs, boolean firstRound) {
        if (!terms.immediate()) {
            long lifeNs = terms.expireAtMicros() == 0
                    ? Long.MAX_VALUE
                    : Math.min(terms.expireAtMicros() - createdAtMicros, Long.MAX_VALUE / 1_000) * 1_000;
            long keptNs = Math.min(lifeNs / 2, BEFORE_EXPIRY_NS);
            return new OrderTime(WORK_FOR_NS, lifeNs - keptNs - ageNs, keptNs, VenueExpiry.UNLIMITED);
        }
        int millis = terms.options().workForMillis();
        long workForNs = millis == OrderOptions.UNSET ? WORK_FOR_NS : millis * Time.MILLIS;
        long leftNs = workForNs - ageNs;
        long keptNs = Math.min(workForNs / 2, LAST_ROUNDS_NS);
        // An order of one round names no time.
        long sendForNs = millis == 0 ? WORK_FOR_NS : Math.max(leftNs, firstRound ? FIRST_ROUND_NS : 0);
        return new OrderTime(leftNs, leftNs - keptNs, keptNs, sendForNs);
    }

    /** With time to send children now, and none to wait. */
    OrderTime withAnotherRound() {
        return new OrderTime(1, 0, 0, sendForNs);
    }

    /**
     * How long the order may wait for colleagues to step aside. Near its end that is still half of its time, since the
     * size behind them may be all that there is.
     */
    long asideNs() {
        return Math.max(waitNs, waitNs / 2 + keptNs / 2);
    }
}
