package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import org.jspecify.annotations.Nullable;

/**
 * One of a venue's message limits, as a shard keeps to it. It starts at the configured rate, at least halves when the
 * venue refuses a message, and grows back while it refuses none.
 */
final class LearnedLimit {
    private static final double BURST_SEC = 0.85;

    /** A shard keeps one message for itself. However low its rate, it can save this much more to pass on. */
    private static final double SPARE_SEC = 0.15;

    /** Longer than the rounds in which a waiting order asks again, or routine queries take the messages between two. */
    private static final long NEED_LAPSES_NS = 300 * Time.MILLIS;

    /** The last leader may just have spent the rest. */
    private static final double START_SHARE = 0.5;

    private static final double LEAST_PER_SEC = 2;
    /** A cut goes straight to what has been sent of late, unless that is so little that it says nothing of the limit. */
    private static final double TELLING_PER_SEC = 100;

    private static final long SECOND_NS = 1_000 * Time.MILLIS;
    private static final long STEP_NS = 250 * Time.MILLIS;
    /** The rate doubles in a second. */
    private static final double STEP_GROWTH = 1.19;

    final double configuredPerSec;
    final BorrowedRate borrowed;

    private final TokenBucket bucket;
    private double perSec;
    private long changedNs;
    private boolean everCut;
    private long cutNs;
    private long neededUntilNs;
    private long secondStartNs;
    private double sentThisSecond;
    private double sentLastSecond;

    LearnedLimit(double configuredPerSec, int shards, long nowNs) {
        this.configuredPerSec = configuredPerSec;
        perSec = configuredPerSec;
        secondStartNs = nowNs;
        neededUntilNs = nowNs;
        bucket = new TokenBucket(perSec, burstSec(), START_SHARE, nowNs);
        borrowed = new BorrowedRate((shards - 1) * configuredPerSec, nowNs);
    }

    /** How long a spent burst takes to come back. */
    double burstSec() {
        return Math.max(BURST_SEC, 1 / perSec + SPARE_SEC);
    }

    void ranShort(long nowNs) {
        borrowed.ranShort(nowNs);
        someShardRanShort(nowNs);
    }

    void someShardRanShort(long nowNs) {
        neededUntilNs = nowNs + NEED_LAPSES_NS;
    }

    /** Whether something waits for a message, on this shard or another. */
    boolean needed(long nowNs) {
        return neededUntilNs - nowNs > 0;
    }

    /** Whether a message can be sent while leaving that share of the burst for others. */
    boolean has(double keptShare, long nowNs) {
        if (nowNs - secondStartNs >= SECOND_NS) {
            secondStartNs = nowNs;
            sentLastSecond = sentThisSecond;
            sentThisSecond = 0;
        }
        growBack(nowNs);
        return bucket.has(keptShare, nowNs);
    }

    /** The share of the burst to keep, so that a message leaves that many behind. */
    double shareOf(double keptMessages) {
        return bucket.shareOf(keptMessages);
    }

    private void growBack(long nowNs) {
        long steps = (nowNs - changedNs) / STEP_NS;
        if (lowered() && steps > 0) {
            change(perSec * StrictMath.pow(STEP_GROWTH, (double) steps), nowNs);
        }
    }

    void take(double cost) {
        sentThisSecond += cost;
        bucket.take(cost);
    }

    /** Null while the venue's refusals have lowered the rate. */
    @Nullable
    TokenBucket bucketAtFullRate(long nowNs) {
        growBack(nowNs);
        return lowered() ? null : bucket;
    }

    double perSec() {
        return perSec;
    }

    boolean lowered() {
        return perSec < configuredPerSec;
    }

    /**
     * A refusal that the venue made before the last cut, or within a round trip of it, is of a message that left before
     * that cut. It does not cut again, however late its report comes.
     *
     * @param ageNs how long ago the venue made it
     */
    void refused(long ageNs, long roundTripNs, long nowNs) {
        boolean news = !everCut || nowNs - ageNs - cutNs > roundTripNs;
        if (news) {
            everCut = true;
            cutNs = nowNs;
            double sentPerSec = Math.max(TELLING_PER_SEC, Math.max(sentLastSecond, sentThisSecond));
            change(Math.max(LEAST_PER_SEC, Math.min(perSec / 2, sentPerSec)), nowNs);
        }
        if (news || ageNs <= roundTripNs) {
            bucket.drain(nowNs);
        }
    }

    private void change(double wantedPerSec, long nowNs) {
        perSec = Math.min(configuredPerSec, wantedPerSec);
        changedNs = nowNs;
        bucket.setRate(perSec, burstSec(), nowNs);
    }
}
