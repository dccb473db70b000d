package io.crossvenue.core.lead.expiry;

import io.crossvenue.core.Time;

/** How many cancels a second this leader can count on: a part of what it commits while it has some to commit. */
final class CancelRate {
    /** Until the first measurement, which a crowd that is too large for this rate brings about. */
    private static final double FIRST_PER_SEC = 1_000;

    /** Commits that stall say nothing of the rate, and must not have a whole book withdrawn minutes early. */
    private static final double LEAST_PER_SEC = 250;

    /** Traders' orders may come to take much more of the thread before the expiry. */
    private static final double SLACK = 3;

    /** A fall counts at once. A rise is believed only step by step, so the rate is measured again nearer the expiry. */
    private static final double GROWTH_MAX = 1.5;

    private static final int SAMPLE_CANCELS = 100;
    private static final long SAMPLE_NS = 200 * Time.MILLIS;

    private final Time time;
    private double perSec = FIRST_PER_SEC;
    private boolean inBurst;
    private int uncommitted;
    private int committed;
    private long busyNs;
    private long countedNs;

    CancelRate(Time time) {
        this.time = time;
    }

    void proposed() {
        countTime();
        uncommitted++;
        inBurst = true;
    }

    /** Until now, the waits between its cancels have counted too. */
    void burstEnded() {
        countTime();
        inBurst = false;
    }

    void committed() {
        countTime();
        uncommitted--;
        committed++;
    }

    /** Takes in what has happened since the last measurement, if that is enough for one. */
    double measure() {
        countTime();
        if (committed >= SAMPLE_CANCELS || busyNs >= SAMPLE_NS) {
            double achieved = committed * 1e9 / (double) Math.max(1, busyNs);
            perSec = Math.max(LEAST_PER_SEC, Math.min(perSec * GROWTH_MAX, achieved / SLACK));
            committed = 0;
            busyNs = 0;
        }
        return perSec;
    }

    private void countTime() {
        long nowNs = time.nowNs();
        busyNs += inBurst || uncommitted > 0 ? nowNs - countedNs : 0;
        countedNs = nowNs;
    }
}
