package io.crossvenue.router.clock;

import io.crossvenue.core.Invariant;
import io.crossvenue.platform.Loop;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The latest time that a majority of some routers' wall clocks have reached. A minority of wrong clocks cannot move it
 * ahead, and cannot hold it back while the other routers are up. Any thread may read it.
 */
public final class MajorityClock {
    /** Delays on the network cause steps back that are smaller than this. The clock stands still through those. */
    private static final long JITTER_MICROS = 50_000;

    private static final long UNKNOWN = Long.MIN_VALUE;

    private final Loop monotonic;
    private final AtomicLong lastReadMicros = new AtomicLong();
    private volatile long offsetMicros = UNKNOWN;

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

    /** Takes the offsets of the clocks that can be heard, out of a group of this size. Too few change nothing. */
    void agree(List<Long> heardOffsetsMicros, int groupSize) {
        heardOffsetsMicros.stream()
                .sorted(Comparator.reverseOrder())
                .skip(groupSize / 2)
                .findFirst()
                .ifPresent(offset -> offsetMicros = offset);
    }
}
