package io.crossvenue.venue.runtime;

import io.crossvenue.platform.Loop;

/** The venue's own time, in microseconds since the epoch. It never goes backward, so its deadlines and as-of times hold. */
public final class VenueClock {
    private final Loop loop;
    private final long offsetMicros;
    private long earliest;

    VenueClock(Loop loop, double offsetMs) {
        this.loop = loop;
        this.offsetMicros = Math.round(offsetMs * 1000);
    }

    public long now() {
        earliest = Math.max(earliest, fromTrue(loop.wallMicros()));
        return earliest;
    }

    /** Returns the time, and makes every later reading later than it. */
    public long seal() {
        long now = now();
        earliest++;
        return now;
    }

    public long fromTrue(long micros) {
        return micros + offsetMicros;
    }
}
