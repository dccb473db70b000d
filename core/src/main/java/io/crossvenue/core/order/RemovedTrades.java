package io.crossvenue.core.order;

/**
 * How recent the trades can be that a list of orders lacks, because the archive no longer has them. Each time is 0 if there are none.
 *
 * @param bookedMicros the latest booking of any order that was removed for its age
 * @param tradedMicros the same by the venues' dates
 * @param untimedMicros orders that were lost, or removed by a release up to 0.5.0, are no later than this
 */
public record RemovedTrades(long bookedMicros, long tradedMicros, long untimedMicros) {
    public static final RemovedTrades NONE = new RemovedTrades(0, 0, 0);

    public RemovedTrades and(RemovedTrades other) {
        return new RemovedTrades(
                Math.max(bookedMicros, other.bookedMicros),
                Math.max(tradedMicros, other.tradedMicros),
                Math.max(untimedMicros, other.untimedMicros));
    }

    public RemovedTrades untimedAtMost(long micros) {
        return new RemovedTrades(bookedMicros, tradedMicros, Math.min(untimedMicros, micros));
    }
}
