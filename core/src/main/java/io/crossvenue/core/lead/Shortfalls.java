package io.crossvenue.core.lead;

import io.crossvenue.core.Time;

/** Counts children that found less than the book showed. Old ones fade. */
final class Shortfalls {
    private static final double MEMORY_NS = 5e9;

    /** About three a second. */
    private static final double FREQUENT = 15;

    private final Time time;
    private double count;
    private long countedNs;
    /** How long after that the count is still frequent; negative if it is not. */
    private long frequentForNs = -1;

    Shortfalls(Time time) {
        this.time = time;
        countedNs = time.nowNs();
    }

    void add() {
        count = faded() + 1;
        countedNs = time.nowNs();
        frequentForNs = count < FREQUENT ? -1 : (long) (MEMORY_NS * StrictMath.log(count / FREQUENT));
    }

    boolean frequent() {
        return time.nowNs() - countedNs <= frequentForNs;
    }

    private double faded() {
        return count * StrictMath.exp((double) (countedNs - time.nowNs()) / MEMORY_NS);
    }
}
