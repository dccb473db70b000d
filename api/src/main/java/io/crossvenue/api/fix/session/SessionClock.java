package io.crossvenue.api.fix.session;

import java.util.function.LongSupplier;

/**
 * The cluster's time, for one session. While the routers know only its two bounds, the session goes by the one nearer to the
 * trader's clock, so that the trader can still log on and cancel.
 */
public final class SessionClock {
    private final LongSupplier earliestMicros;
    private final LongSupplier latestMicros;
    private final LongSupplier waitedMicros;
    private LongSupplier chosen;

    /** @param waitedMicros for how long the bytes that are being read may have waited for the router */
    public SessionClock(LongSupplier earliestMicros, LongSupplier latestMicros, LongSupplier waitedMicros) {
        this.waitedMicros = waitedMicros;
        this.earliestMicros = earliestMicros;
        this.latestMicros = latestMicros;
        chosen = earliestMicros;
    }

    long micros() {
        return chosen.getAsLong();
    }

    long waitedMicros() {
        return waitedMicros.getAsLong();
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
