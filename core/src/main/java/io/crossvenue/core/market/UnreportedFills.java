package io.crossvenue.core.market;

/**
 * How much the desk's children at one price may have filled without our hearing: what the level has fallen by, beyond the
 * size ahead of them. Other firms' cancels look the same, so the venue is asked only when an order wants that size.
 *
 * @param firstMicros the feed's time at the first such fall
 * @param lastMicros and at the last
 */
record UnreportedFills(long size, long firstMicros, long lastMicros) {
    static final UnreportedFills NONE = new UnreportedFills(0, Claims.NEVER, Long.MIN_VALUE);

    UnreportedFills plus(long fall, long feedMicros) {
        return new UnreportedFills(size + fall, Math.min(firstMicros, feedMicros), feedMicros);
    }

    UnreportedFills minus(long reported) {
        return reported >= size ? NONE : new UnreportedFills(size - reported, firstMicros, lastMicros);
    }
}
