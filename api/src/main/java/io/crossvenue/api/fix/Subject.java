package io.crossvenue.api.fix;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;

/**
 * The order that a request is about.
 *
 * @param named as the request names it, which may be by a request that was refused
 * @param root its first ClOrdID, or else the name to which the session could trace it
 * @param traced false if no leader could say whether {@code root} is another name of some order
 * @param refusedElsewhere another session has or may have refused a request of that name
 */
record Subject(OrderRef named, OrderRef root, boolean traced, boolean refusedElsewhere) {
    Subject(OrderRef named, OrderRef root, boolean traced) {
        this(named, root, traced, false);
    }

    /** Whether only a name that another session refused leads to this order. The trader may have used that name again. */
    boolean isGuess(Order order) {
        return (refusedElsewhere || !traced) && !names(named, order) && (refusedElsewhere || !names(root, order));
    }

    private static boolean names(OrderRef ref, Order order) {
        return !(ref instanceof OrderRef.ByKey byKey) || order.keys().contains(byKey.key());
    }

    Subject namedAs(OrderRef other) {
        return new Subject(other, root, traced, refusedElsewhere);
    }
}
