package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;

/** An amendment waits for each child that could break it. If one goes unanswered, the rest of the order trades on. */
public final class StalledAmendments {
    private StalledAmendments() {}

    /** The order as the planner should see it, which is then under the stricter of both terms. It is never saved. */
    public static Order asRouted(Order order) {
        if (order.amending() == null || !order.unanswered()) {
            return order;
        }
        OrderDraft draft = new OrderDraft(order);
        draft.terms = strictestTerms(order);
        draft.amending = null;
        return draft.build();
    }

    /** A child that keeps these keeps both the terms in force and those to come. */
    static Terms strictestTerms(Order order) {
        Terms now = order.terms();
        Terms wanted = order.amending();
        return wanted == null
                ? now
                : now.with(
                        Math.min(now.size(), wanted.size()),
                        now.side().cost(wanted.limit() - now.limit()) < 0 ? wanted.limit() : now.limit());
    }
}
