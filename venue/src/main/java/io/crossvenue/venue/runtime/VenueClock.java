package io.crossvenue.venue.runtime;

import io.crossvenue.platform.Loop;

/**
 * The venue's own time, in microseconds since the epoch. It never goes backward, and it stands still while the venue handles one
 * order or message, so its deadlines and as-of times hold.
 */
public final class VenueClock {
    private final Loop loop;
    private final long offsetMicros;
    private long earliest;
    private boolean held;
    private long heldTrueMicros;

    VenueClock(Loop loop, double offsetMs) {
        this.loop = loop;
        this.offsetMicros = Math.round(offsetMs * 1000);
    }

    public long now() {
        earliest = Math.max(earliest, fromTrue(trueMicros()));
        return earliest;
    }

    /** The same moment without the venue's offset, for its record. */
    public long trueMicros() {
        return held ? heldTrueMicros : loop.wallMicros();
    }

    /**
     * Runs the task on one reading of the clock. Otherwise the thread could stall between checking a deadline and dating what
     * the check allowed, and a child would enter or trade later than the venue has promised.
     */
    public void atOneInstant(Runnable task) {
        boolean outer = held;
        heldTrueMicros = trueMicros();
        held = true;
        try {
            task.run();
        } finally {
            held = outer;
        }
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
