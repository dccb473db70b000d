package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;

/**
 * How many of a venue's messages a second the other shards pass to this one while it is short of them. Each shortage
 * begins by counting on all of theirs. That guess fades within a second, and what really comes takes its place.
 */
final class BorrowedRate {
    private static final double MEMORY_SEC = 0.25;

    /** Orders that wait ask for room every few milliseconds, so a shortage has ended after this long with no refusal. */
    private static final long SHORTAGE_ENDS_NS = 100 * Time.MILLIS;

    private final double mostPerSec;
    private double perSec;
    private long fadedNs;
    private long shortNs;

    BorrowedRate(double mostPerSec, long nowNs) {
        this.mostPerSec = mostPerSec;
        shortNs = nowNs - SHORTAGE_ENDS_NS;
    }

    double perSec(long nowNs) {
        fade(nowNs);
        return Math.min(mostPerSec, perSec);
    }

    void ranShort(long nowNs) {
        fade(nowNs);
        shortNs = nowNs;
    }

    void received(double messages, long nowNs) {
        fade(nowNs);
        perSec += messages / MEMORY_SEC;
    }

    private void fade(long nowNs) {
        perSec = nowNs - shortNs >= SHORTAGE_ENDS_NS
                ? mostPerSec
                : perSec * StrictMath.exp((double) (fadedNs - nowNs) / 1e9 / MEMORY_SEC);
        fadedNs = nowNs;
    }
}
