package io.crossvenue.core.lead.jobs;

import io.crossvenue.core.gateway.QueryTiming;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import java.util.List;

/** The choices that bear on speed and price. None of them bears on safety, which the ledger and gateways keep. */
public interface Tactics extends QueryTiming {
    Tactics STANDARD = new Tactics() {};

    /** Which parts of the offers to take in one round. */
    default List<Offer> split(List<Offer> offers, Terms terms, long size) {
        return Planner.splitWithRounding(offers, terms, size);
    }

    /** Whether a parent may send children to a venue at all. */
    default boolean mayUse(Order order, String venue) {
        return true;
    }

    /** How many orders a large job, such as a kill switch, may have under way at once. At least 2. */
    default int unfinishedMax() {
        return 128;
    }

    /** How many children that ended unfilled an order keeps when it is trimmed, which it is at every so many amendments. */
    default int childrenKept() {
        return 32;
    }

    /** How many amendments it then keeps, so that a repeat of one is recognised. */
    default int amendmentsKept() {
        return 1_000;
    }

    /** Whether a parent leaves alone the size that others' children are aimed at. */
    default boolean respectsClaims() {
        return true;
    }

    /** Whether a parent goes on trading its free size while one of its children is unanswered. */
    default boolean tradesPastUnknown() {
        return true;
    }
}
