package io.crossvenue.core.gateway;

import io.crossvenue.core.Time;

/**
 * How soon a shard tries to finish its immediate orders by asking early. The sooner, the more queries turn out needless,
 * so it settles where they are a fixed share of the children. They then go to slow venues and to orders already late.
 */
public final class QueryPace {
    private static final double QUERIES_PER_CHILD = 0.16;
    private static final double STEP = 0.002;
    private static final double GOAL_LEAST_NS = Time.MILLIS;
    private static final double GOAL_MOST_NS = 500 * Time.MILLIS;

    /** A standing book's moves can far outnumber immediate orders' children, so only so many others count for each. */
    private static final double OTHERS_PER_IMMEDIATE = 2.0 / 3;

    private static final double OTHERS_AHEAD_MAX = 100;

    private double othersAllowed;
    private double goalNs = 50 * Time.MILLIS;

    /** What is left of the goal for an order of this age. */
    long spareNs(long ageNs) {
        return (long) goalNs - ageNs;
    }

    void childSent(boolean ofImmediateOrder) {
        if (ofImmediateOrder) {
            othersAllowed = Math.min(OTHERS_AHEAD_MAX, othersAllowed + OTHERS_PER_IMMEDIATE);
        } else if (othersAllowed >= 1) {
            othersAllowed--;
        } else {
            return;
        }
        goalNs = Math.max(GOAL_LEAST_NS, goalNs * (1 - STEP * QUERIES_PER_CHILD));
    }

    void asked() {
        goalNs = Math.min(GOAL_MOST_NS, goalNs * (1 + STEP));
    }
}
