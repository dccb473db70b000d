package io.crossvenue.core.ledger;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.TokenRange;
import java.util.Iterator;

/**
 * The orders that one FIX connection sent for the first time, by their tokens. It has seen every request that its own engine sent
 * about those. Any other order may have had a cancel or a replacement that was refused or lost, and whose ClOrdID nobody kept.
 */
public record FirstSentOrders(long firstToken, long lastToken) {
    /** A search runs on the leader's thread, so it gives up after this many of the trader's open orders. */
    static final int SEARCHED_MAX = 1_000;

    /** For a ClOrdID that no order has. Throws a {@link Refusal} if the trader may still mean an open order by it. */
    public void requireNoneMeant(OrderTable orders, OrderKey name) {
        Iterator<Order> open =
                orders.indexesOf(name.trader()).below(Long.MAX_VALUE, true).iterator();
        for (int searched = 0; open.hasNext(); searched++) {
            if (searched == SEARCHED_MAX || mayBeMeant(open.next(), name)) {
                throw mayMeanAnOrder(name);
            }
        }
    }

    public static Refusal mayMeanAnOrder(OrderKey name) {
        return new Refusal(
                Refusal.Kind.CONFLICT,
                "no order has ClOrdID " + name.clientOrderId()
                        + ", and none that you sent earlier can get it. If it was a cancel's or a replacement's,"
                        + " that order is unchanged: give its OrderID(37)");
    }

    private boolean mayBeMeant(Order order, OrderKey name) {
        boolean own = new TokenRange(firstToken, lastToken).has(order);
        return order.key().contract().equals(name.contract())
                && (!own || order.trimmed().hasSpent(name.clientOrderId()));
    }
}
