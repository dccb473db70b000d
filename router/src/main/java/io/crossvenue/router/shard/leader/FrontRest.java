package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Time;
import io.crossvenue.platform.Loop;
import java.util.function.LongSupplier;

/**
 * How long the turns of one front's thread last. Each turn costs a wake-up, a write to each leader and cold caches. So on a busy
 * router, the more of its time the thread works, the further its turns stretch towards a whole cycle.
 */
final class FrontRest implements Loop.Rest {
    /** The shares of its time between which they stretch. */
    static final double QUIET_SHARE = 0.1;

    static final double BUSY_SHARE = 0.3;

    private static final long SAMPLE_NS = 100 * Time.MILLIS;

    private final LongSupplier nowNs;
    private final LongSupplier leastNs;
    private final LongSupplier mostNs;
    private long sampleBeganNs;
    private long workedNs;
    private double stretch;

    FrontRest(LongSupplier nowNs, LongSupplier leastNs, LongSupplier mostNs) {
        this.nowNs = nowNs;
        this.leastNs = leastNs;
        this.mostNs = mostNs;
        sampleBeganNs = nowNs.getAsLong();
    }

    @Override
    public long turnNs(long turnBeganNs) {
        long endNs = nowNs.getAsLong();
        workedNs += endNs - turnBeganNs;
        if (endNs - sampleBeganNs >= SAMPLE_NS) {
            double share = (double) workedNs / (endNs - sampleBeganNs);
            // Longer turns lower the share, so it goes only half way, or the two would chase each other.
            stretch = (stretch + Math.max(0, Math.min(1, (share - QUIET_SHARE) / (BUSY_SHARE - QUIET_SHARE)))) / 2;
            sampleBeganNs = endNs;
            workedNs = 0;
        }
        long least = leastNs.getAsLong();
        return least + Math.round(stretch * (mostNs.getAsLong() - least));
    }
}
