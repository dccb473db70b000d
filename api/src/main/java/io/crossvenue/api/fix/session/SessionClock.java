package io.crossvenue.api.fix.session;

import java.util.function.LongSupplier;

/**
 * The cluster's time, for one session. While the routers know only its two bounds, the session goes by the one nearer to the
 * trader's clock, so that the trader can still log on and cancel.
 */
public final class SessionClock {
    private final LongSupplier earliestMicros;
    private final LongSupplier latestMicros;
    private LongSupplier chosen;

    public SessionClock(LongSupplier earliestMicros, LongSupplier latestMicros) {
        this.earliestMicros = earliestMicros;
        this.latestMicros = latestMicros;
        chosen = earliestMicros;
    }

    long micros() {
        return chosen.getAsLong();
    }

    /** Gives the bound that is nearer to the trader's SendingTime, and goes by it from now on. */
    long nearest(long sentMicros) {
        long earliest = earliestMicros.getAsLong();
        long latest = latestMicros.getAsLong();
        boolean late = latest - sentMicros < sentMicros - earliest;
        chosen = late ? latestMicros : earliestMicros;
        return late ? latest : earliest;
    }
}
