package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * How a venue has treated its last few children: the share that it left unanswered for far longer than it normally
 * does, and the share that it rejected. A child counts as late at once, without waiting for its answer.
 */
final class ChildOutcomes {
    private static final long LATE_MARGIN_NS = 15 * Time.MILLIS;
    private static final double LATE_WEIGHT = 1.0 / 16;
    private static final double SLOW_ABOVE = 0.2;
    private static final double WELL_BELOW = 0.04;

    private static final double REJECT_WEIGHT = 1.0 / 32;
    private static final double REJECTING_ABOVE = 0.2;
    private static final double REJECTED_MOST = 0.9;

    /** A venue that is avoided gets few children, so a verdict that none has confirmed for this long lapses. */
    private static final long VERDICT_NS = 1_000 * Time.MILLIS;

    /** A venue that stays slow is simply a slow venue, so its normal round trip may double in this time. */
    private static final double NORMAL_DOUBLES_NS = 10_000.0 * Time.MILLIS;

    private final Time time;
    private final VenueTiming timing;

    /** Children that have not yet had their time to be answered, oldest first. */
    private final Deque<ChildWatch> young = new ArrayDeque<>();

    private double normalNs = Double.POSITIVE_INFINITY;
    private long normalAtNs;
    private double lateShare;
    private boolean slow;
    private long lateAtNs;
    private double rejectedShare;
    private long rejectedAtNs;

    ChildOutcomes(Time time, VenueTiming timing) {
        this.time = time;
        this.timing = timing;
        normalAtNs = time.nowNs();
    }

    void written(ChildWatch watch) {
        if (timing.measuredRoundTripNs() == 0) {
            return;
        }
        long now = time.nowNs();
        normalNs = Math.min(
                (double) timing.roundTripNs(0.9), normalNs * (1 + (double) (now - normalAtNs) / NORMAL_DOUBLES_NS));
        normalAtNs = now;
        judge();
        young.add(watch);
    }

    /** The venue has told of the child for the first time. */
    void answered(ChildWatch watch, boolean rejected) {
        watch.firstHeardNs = time.nowNs();
        rejectedShare += REJECT_WEIGHT * ((rejected ? 1 : 0) - rejectedShare);
        if (rejected) {
            rejectedAtNs = time.nowNs();
        }
    }

    boolean slow() {
        judge();
        return slow && time.nowNs() - lateAtNs < VERDICT_NS;
    }

    /** The time that a child is expected to lose to rejects, each of which costs a round trip. */
    long rejectDelayNs() {
        if (rejectedShare < REJECTING_ABOVE || time.nowNs() - rejectedAtNs >= VERDICT_NS) {
            return 0;
        }
        double share = Math.min(rejectedShare, REJECTED_MOST);
        return (long) ((double) timing.roundTripNs(0.9) * share / (1 - share));
    }

    private void judge() {
        // The time allows for a lost acknowledgement and one query.
        long allowedNs = (long) (3 * normalNs) + timing.statusLagNs() + LATE_MARGIN_NS;
        while (!young.isEmpty() && time.nowNs() - young.element().writtenNs > allowedNs) {
            ChildWatch watch = young.remove();
            boolean late = watch.firstHeardNs == ChildWatch.NEVER || watch.firstHeardNs - watch.writtenNs > allowedNs;
            lateShare += LATE_WEIGHT * ((late ? 1 : 0) - lateShare);
            slow = lateShare > (slow ? WELL_BELOW : SLOW_ABOVE);
            if (late) {
                lateAtNs = watch.writtenNs + allowedNs;
            }
        }
    }
}
