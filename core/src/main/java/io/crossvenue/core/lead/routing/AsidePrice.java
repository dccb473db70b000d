package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;

/**
 * What it costs to cancel a colleague's child and rest it again. Each such move takes about as much of the leader's
 * thread as a new order, and one taker can cause hundreds. So the price rises while crowds keep being moved, until only
 * the takers with most to gain move them, at a rate that does not depend on the size of the standing book.
 */
final class AsidePrice {
    /** So many children are no crowd. Their price never rises, and is 0 for a taker that needs them to go. */
    private static final int FEW_CHILDREN = 20;

    private static final long CHILD_MICROS = 20_000;

    /** The rate that a shard can afford. The price doubles for each second by which the moves are ahead of it. */
    private static final long CHILDREN_PER_SEC = 250;

    private static final long SECOND_NS = 1_000 * Time.MILLIS;
    private static final long AHEAD_MAX_NS = 12 * SECOND_NS;

    private final Time time;
    private long paidOffNs;

    AsidePrice(Time time) {
        this.time = time;
        paidOffNs = time.nowNs();
    }

    /** The price of each child, when so many step aside for one taker. */
    long eachMicros(int children, boolean needed) {
        if (children <= FEW_CHILDREN) {
            return needed ? 0 : CHILD_MICROS;
        }
        return CHILD_MICROS << (aheadNs() / SECOND_NS);
    }

    /** So many children have been asked aside for one taker. */
    void moved(int children) {
        if (children > FEW_CHILDREN) {
            paidOffNs = time.nowNs() + Math.min(AHEAD_MAX_NS, aheadNs() + children * SECOND_NS / CHILDREN_PER_SEC);
        }
    }

    private long aheadNs() {
        return Math.max(0, paidOffNs - time.nowNs());
    }
}
