package io.crossvenue.router.archive;

import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import java.util.concurrent.TimeUnit;

/**
 * The latest trades of the orders that a store no longer has. It is stored.
 *
 * @param bookedMicros by the log's time
 * @param tradedMicros by the venues' dates
 * @param untimedThrough some orders through this version are gone and not counted here; 0 if none are
 */
record Removals(long bookedMicros, long tradedMicros, long untimedThrough) {
    static final Removals NONE = new Removals(0, 0, 0);

    /** One absurd date from a venue must not bar every export until that date. */
    private static final long VENUE_AHEAD_MICROS_MAX = TimeUnit.DAYS.toMicros(1);

    static Removals untimed(long throughVersion) {
        return new Removals(0, 0, throughVersion);
    }

    Removals and(Removals other) {
        return new Removals(
                Math.max(bookedMicros, other.bookedMicros),
                Math.max(tradedMicros, other.tradedMicros),
                Math.max(untimedThrough, other.untimedThrough));
    }

    Removals and(Order order) {
        Removals all = this;
        if (untimedThrough > 0 && order.version() > untimedThrough) {
            // It was saved after all the untimed ones, so its time stands for theirs.
            all = new Removals(
                    Math.max(bookedMicros, order.updatedAtMicros()),
                    Math.max(tradedMicros, order.updatedAtMicros()),
                    0);
        }
        for (Fill fill : order.fills()) {
            all = all.and(of(fill));
        }
        for (Correction correction : order.corrections()) {
            all = all.and(of(correction.trade()));
        }
        return all;
    }

    private static Removals of(Fill trade) {
        return new Removals(
                trade.atMicros(), Math.min(trade.tradedAtMicros(), trade.atMicros() + VENUE_AHEAD_MICROS_MAX), 0);
    }
}
