package io.crossvenue.core.lead.routing;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.jobs.Tactics;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.order.Order;
import java.util.function.Consumer;

/** Keeps a long-lived order small, and able to send children unless an operator has set a cap on them. */
final class ChildAllowance {
    /** An order keeps all its children until it holds this many times what a trimmed one keeps. */
    private static final int UNTRIMMED_FACTOR = 8;

    private final Proposals proposals;
    private final Tactics tactics;
    private final Consumer<RoutingEvent> events;

    ChildAllowance(Proposals proposals, Tactics tactics, Consumer<RoutingEvent> events) {
        this.proposals = proposals;
        this.tactics = tactics;
        this.events = events;
    }

    /** The order has a new child. */
    void routed(Order order) {
        if (order.children().size() >= UNTRIMMED_FACTOR * tactics.childrenKept()
                && order.childCount() % tactics.childrenKept() == 0) {
            trim(order);
        }
    }

    /** Drops most of its children that ended unfilled. They still count against its cap. */
    void trim(Order order) {
        if (proposals.propose(new OrderEdit.Trim(order.number(), tactics.childrenKept(), tactics.amendmentsKept()))) {
            events.accept(RoutingEvent.ORDER_TRIMMED);
        }
    }

    /** Where no cap is set, it keeps room for a child on each venue and a resting one. */
    void renew(Order order) {
        int room = proposals.ledger().desk().venues().size() + 1;
        int wanted = order.children().size() + room;
        if (order.childrenMax() < wanted
                && proposals.ledger().desk().limitsOf(order.key().trader()).children() == 0) {
            for (int max = order.childrenMax(); max < wanted; max++) {
                proposals.propose(new OrderEdit.RaiseChildCap(order.number(), ""));
            }
        }
    }
}
