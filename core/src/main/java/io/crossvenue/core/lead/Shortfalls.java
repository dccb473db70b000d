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

    Shortfalls(Time time) {
        this.time = time;
        countedNs = time.nowNs();
    }

    void add() {
        count = faded() + 1;
        countedNs = time.nowNs();
    }

    boolean frequent() {
        return faded() >= FREQUENT;
    }

    private double faded() {
        return count * StrictMath.exp((double) (countedNs - time.nowNs()) / MEMORY_NS);
    }
}
