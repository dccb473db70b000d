package io.crossvenue.api.fix;

import io.crossvenue.core.order.OrderRef;

/**
 * The order that a request is about.
 *
 * @param named as the request names it, which may be by a request whose refusal its engine has yet to read
 * @param root its first ClOrdID, or else the name to which the session could trace it
 * @param traced false if no leader could say whether {@code root} is another name of some order
 */
record Subject(OrderRef named, OrderRef root, Root known, boolean traced) {
    /** What was known of {@code root} when the request came. */
    enum Root {
        /** An order has it. */
        ORDER,
        /** This connection last used it for a new order. */
        SENT_HERE,
        /** It may be that of a cancel or a replacement whose order the cluster cannot find by it. */
        PERHAPS_A_CHANGE,
        UNKNOWN
    }

    Subject namedAs(OrderRef other) {
        return new Subject(other, root, known, traced);
    }
}
