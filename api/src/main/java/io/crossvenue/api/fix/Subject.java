package io.crossvenue.api.fix;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderRef;

/**
 * The order that a request is about.
 *
 * @param named as the request names it, which may be by a request whose refusal its engine has yet to read
 * @param root its first ClOrdID, or else the name to which the session could trace it
 * @param traced false if no leader could say whether {@code root} is another name of some order
 * @param sentHere this session last used {@code root} for a new order, whatever it was used for before
 */
record Subject(OrderRef named, OrderRef root, boolean traced, boolean sentHere) {
    Subject(OrderRef named, OrderRef root, boolean traced) {
        this(named, root, traced, false);
    }

    /** If so, a tombstone may have been set for a new order with that ClOrdID. */
    boolean isNamedByItsCancel(Order order) {
        return root instanceof OrderRef.ByKey byKey
                && byKey.key().clientOrderId().equals(order.timeline().cancelId());
    }

    Subject namedAs(OrderRef other) {
        return new Subject(other, root, traced, sentHere);
    }
}
