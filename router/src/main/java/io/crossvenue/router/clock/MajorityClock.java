package io.crossvenue.router.clock;

import io.crossvenue.core.Invariant;
import io.crossvenue.platform.Loop;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The latest time that a majority of some routers' wall clocks have reached. When the clocks in reach are too few to
 * outvote a wrong one, it runs on from the last agreed time. If there is none, the time is known only to lie between
 * {@link #micros} and {@link #latestMicros}. Any thread may read it.
 */
public final class MajorityClock {
    /** Delays on the network cause steps back that are smaller than this. The clock stands still through those. */
    private static final long JITTER_MICROS = 50_000;

    /** Clocks this close agree, so this is as far as one slow clock can hold the time back. */
    static final long AGREEMENT_MICROS = 100_000;

    static final long UNKNOWN = Long.MIN_VALUE;

    private final Loop monotonic;
    private final AtomicLong lastReadMicros = new AtomicLong();
    private volatile long offsetMicros = UNKNOWN;
    private volatile long latestOffsetMicros;
    private long agreedOffsetMicros = UNKNOWN;
    private boolean agreedHere;

    MajorityClock(Loop monotonic) {
        this.monotonic = monotonic;
    }

    /** False until a majority has been heard. After that the clock runs on through any silence. */
    public boolean known() {
        return offsetMicros != UNKNOWN;
    }

    /** Microseconds since the epoch. */
    public long micros() {
        Invariant.check(known(), "the time was read before a majority of the clocks had been heard");
        return lastReadMicros.accumulateAndGet(
                monotonic.nowNs() / 1_000 + offsetMicros,
                (last, now) -> now < last && last - now < JITTER_MICROS ? last : now);
    }

    public long latestMicros() {
        return Math.max(micros(), monotonic.nowNs() / 1_000 + latestOffsetMicros);
    }

    /** The offset on which a majority last agreed, in this process or in one that told it; else {@link #UNKNOWN}. */
    long agreedOffsetMicros() {
        return agreedOffsetMicros;
    }

    /**
     * Takes the offsets of the clocks that can be heard, out of a group of this size.
     *
     * @param toldOffsetMicros what other routers last saw agreed, which serves until this process has seen an agreement
     */
    void agree(List<Long> heardOffsetsMicros, int groupSize, long toldOffsetMicros) {
        if (!agreedHere) {
            agreedOffsetMicros = toldOffsetMicros;
        }
        int minority = groupSize / 2;
        if (heardOffsetsMicros.size() <= minority) {
            return;
        }
        // If most of the group's clocks are right, the true time lies between these two.
        List<Long> rising = heardOffsetsMicros.stream().sorted().toList();
        long earliest = rising.get(rising.size() - 1 - minority);
        long latest = rising.get(minority);
        boolean close = latest - earliest <= AGREEMENT_MICROS;
        if (close) {
            agreedHere = true;
            agreedOffsetMicros = earliest;
        }
        long offset = Math.max(earliest, agreedOffsetMicros);
        latestOffsetMicros = close || agreedOffsetMicros == UNKNOWN ? latest : offset;
        offsetMicros = offset;
    }

    /** What a right clock should read: the time that this process saw agreed, or else its own. */
    long presumedOffsetMicros(long ownOffsetMicros) {
        return agreedHere ? agreedOffsetMicros : ownOffsetMicros;
    }

    /** For a clock that must give a time before it has heard a majority: the agreed one, or else this guess. */
    void makeDo(long guessedOffsetMicros) {
        offsetMicros = agreedOffsetMicros == UNKNOWN ? guessedOffsetMicros : agreedOffsetMicros;
        latestOffsetMicros = offsetMicros;
    }

    long offsetMicros() {
        return offsetMicros;
    }
}
