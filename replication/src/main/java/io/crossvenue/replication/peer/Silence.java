package io.crossvenue.replication.peer;

import java.util.concurrent.TimeUnit;

/**
 * How long one router's heartbeat has been missing, and how long it may be. The allowance follows how late its beats have
 * been, whether the cause was its collector, its processors or the network.
 */
final class Silence {
    private static final long RECENT_HALF_LIFE_NS = TimeUnit.SECONDS.toNanos(5);
    private static final long LASTING_HALF_LIFE_NS = TimeUnit.MINUTES.toNanos(10);

    /** A process that has just started stalls in ways that say nothing about its future. */
    private static final long COLD_NS = TimeUnit.SECONDS.toNanos(30);

    private static final int BEATS_ALWAYS_ALLOWED = 3;
    private static final double RECENT_MARGIN = 1.5;

    private final long beatNs;
    private final long timeoutNs;
    private final long linkedAtNs;
    private long heardAtNs;
    private long countedToNs;
    private long silentNs;
    private double recentLateNs;
    private double lastingLateNs;

    /** Nothing is known of a new link, so it starts as if a beat had just been a whole timeout late. */
    Silence(long beatNs, long timeoutNs, long nowNs) {
        this.beatNs = beatNs;
        this.timeoutNs = timeoutNs;
        linkedAtNs = nowNs;
        heardAtNs = nowNs;
        countedToNs = nowNs;
        recentLateNs = (double) timeoutNs;
    }

    void heard(long nowNs) {
        long gapNs = nowNs - heardAtNs;
        recentLateNs *= remainingAfter(gapNs, RECENT_HALF_LIFE_NS);
        lastingLateNs *= remainingAfter(gapNs, LASTING_HALF_LIFE_NS);
        // A longer gap was a failure, and the next one should be noticed as quickly.
        if (gapNs <= timeoutNs) {
            double lateNs = (double) (gapNs - beatNs);
            recentLateNs = Math.max(recentLateNs, lateNs);
            if (nowNs - linkedAtNs > COLD_NS) {
                lastingLateNs = Math.max(lastingLateNs, lateNs);
            }
        }
        heardAtNs = nowNs;
        countedToNs = nowNs;
        silentNs = 0;
    }

    /**
     * What is left of the allowance, which is negative once that is spent. Call it at least once a beat: a longer wait
     * between two calls was this process's own pause, and is not held against the other.
     */
    long leftNs(long nowNs) {
        silentNs += Math.min(nowNs - countedToNs, beatNs);
        countedToNs = nowNs;
        long lateNs = (long) Math.max(RECENT_MARGIN * recentLateNs, lastingLateNs);
        return BEATS_ALWAYS_ALLOWED * beatNs + Math.max(beatNs, lateNs) - silentNs;
    }

    private static double remainingAfter(long elapsedNs, long halfLifeNs) {
        return StrictMath.pow(0.5, (double) elapsedNs / (double) halfLifeNs);
    }
}
