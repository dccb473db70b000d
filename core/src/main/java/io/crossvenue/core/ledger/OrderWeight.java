package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Order;

/** About how many bytes of heap an open order takes in one ledger, with its indexes. It looks only at the lengths of lists. */
public final class OrderWeight {
    private static final int ORDER = 700;
    /** With an id of the greatest length. */
    private static final int AMENDMENT = 200;

    private static final int STEP = 80;
    private static final int CHILD = 250;
    private static final int TRADE = 200;
    private static final int NOTE = 150;

    private OrderWeight() {}

    public static long of(Order order) {
        long trades = (long) order.fills().size()
                + order.corrections().size()
                + order.words().size();
        return ORDER
                + (long) AMENDMENT * order.amendments().size()
                + (long) STEP * order.timeline().steps().size()
                + (long) CHILD * order.children().size()
                + TRADE * trades
                + (long) NOTE * order.notes().size()
                + (long) Long.BYTES * order.trimmed().idHashes().size();
    }
}
