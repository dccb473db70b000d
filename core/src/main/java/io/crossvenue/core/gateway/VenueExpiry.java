package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.venue.Guarantees;
import io.crossvenue.core.venue.VenueReport;

/**
 * Translates between an order's expiry, on the shard's clock, and its child's, on the venue's. An expiry frees nothing:
 * a child ends only by its venue's word.
 */
public final class VenueExpiry {
    /** Clocks that seem this close are taken to agree, so that a whole second stays one. */
    static final long SLACK_MICROS = 100_000;

    /** Rounding down may cost an order no more than this part of its life. */
    private static final int LIFE_DIVISOR = 10;

    private final Time time;
    private final VenueTiming timing;

    /** As an intent holds it. */
    public record Expiry(long micros, boolean late) {
        public static final Expiry NONE = new Expiry(0, false);
    }

    VenueExpiry(Time time, VenueTiming timing) {
        this.time = time;
        this.timing = timing;
    }

    /** For a child proposed now. It is rounded down, unless that is costly or leaves the child no time. */
    Expiry onVenueClock(Order order, long stepMicros) {
        long expireAt = order.terms().expireAtMicros();
        long now = time.latestMicros();
        long offset = timing.venueMicros(time.nowNs()) - now;
        long exact = expireAt + (Math.abs(offset) <= SLACK_MICROS ? 0 : offset);
        long over = Math.floorMod(exact, stepMicros);
        long spare = Math.min((expireAt - order.createdAtMicros()) / LIFE_DIVISOR, expireAt - now - SLACK_MICROS);
        return over == 0 || over <= spare
                ? new Expiry(exact - over, false)
                : new Expiry(exact - over + stepMicros, true);
    }

    /** Whether the venue has taken the child, and should by now be ending it. */
    boolean due(ChildWatch watch) {
        long expiry = watch.venueOrder.expireMicros();
        return expiry != 0
                && watch.acknowledged
                && timing.knowsClock()
                && timing.venueMicros(time.nowNs()) + SLACK_MICROS >= expiry;
    }

    /** Whether the report says only that the child has expired, and its order has no time left to use the size. */
    boolean canWait(ChildWatch watch, VenueReport.Found report) {
        long expiry = watch.venueOrder.expireMicros();
        return expiry != 0
                && report.state() == ChildState.CANCELLED
                && report.atMicros() >= expiry
                && report.queryId() == 0
                && !report.cancelledOnRequest()
                && report.filled() == watch.filled
                && report.executions().isEmpty()
                && watch.acknowledged
                && !watch.ended
                && !watch.cancelWanted
                && watch.orderExpiresMicros - time.wallMicros() <= Guarantees.EXPIRY_STEP_MAX_MICROS + SLACK_MICROS;
    }
}
