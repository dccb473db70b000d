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
    private boolean heard;
    private long heardAtNs;
    private long countedToNs;
    private long silentNs;
    private double recentLateNs;
    private double lastingLateNs;

    Silence(long beatNs, long timeoutNs, long nowNs) {
        this.beatNs = beatNs;
        this.timeoutNs = timeoutNs;
        heardAtNs = nowNs;
        countedToNs = nowNs;
        recentLateNs = (double) timeoutNs;
    }

    /** @param ageNs of the sender's process, which counts as having been a whole timeout late when it started */
    void heard(long nowNs, long ageNs) {
        count(nowNs);
        double coldLateNs = (double) timeoutNs * remainingAfter(ageNs, RECENT_HALF_LIFE_NS);
        recentLateNs = heard ? recentLateNs * remainingAfter(nowNs - heardAtNs, RECENT_HALF_LIFE_NS) : coldLateNs;
        lastingLateNs *= remainingAfter(nowNs - heardAtNs, LASTING_HALF_LIFE_NS);
        // A longer silence was a failure, and the next one should be noticed as quickly.
        if (heard && silentNs <= timeoutNs) {
            double lateNs = (double) (silentNs - beatNs);
            recentLateNs = Math.max(recentLateNs, lateNs);
            if (ageNs > COLD_NS) {
                lastingLateNs = Math.max(lastingLateNs, lateNs);
            }
        }
        heard = true;
        heardAtNs = nowNs;
        silentNs = 0;
    }

    /**
     * What is left of the allowance, which is negative once that is spent. Call it at least once a beat: a longer wait
     * between two calls was this process's own pause, and is not held against the other.
     *
     * @param excusedNs the least allowance, which goes by the clock, since a starved process counts silence slowly
     */
    long leftNs(long nowNs, long excusedNs) {
        count(nowNs);
        long lateNs = (long) Math.max(RECENT_MARGIN * recentLateNs, lastingLateNs);
        return Math.max(
                BEATS_ALWAYS_ALLOWED * beatNs + Math.max(beatNs, lateNs) - silentNs, excusedNs - (nowNs - heardAtNs));
    }

    /** By the clock, so this process's own pauses are included. */
    long lastedNs(long nowNs) {
        return nowNs - heardAtNs;
    }

    private void count(long nowNs) {
        silentNs += Math.min(nowNs - countedToNs, beatNs);
        countedToNs = nowNs;
    }

    static double remainingAfter(long elapsedNs, long halfLifeNs) {
        return StrictMath.pow(0.5, (double) elapsedNs / (double) halfLifeNs);
    }
}
