package io.crossvenue.router.archive;

import io.crossvenue.core.order.Order;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Gathers orders until there are enough, or until their histories are as much as one message should carry. Whoever
 * applies the same rule to the result can tell whether more may follow it.
 */
public final class OrderPage {
    /** A row is an order, a child, a fill, a correction, an amendment or a note. Most encode to under 100 bytes. */
    static final int ROWS_MAX = 20_000;

    private final List<Order> orders = new ArrayList<>();
    private final int limit;
    private long rows;

    OrderPage(int limit) {
        this.limit = limit;
    }

    public static OrderPage of(Iterable<Order> sorted, int limit) {
        OrderPage page = new OrderPage(limit);
        for (Iterator<Order> next = sorted.iterator(); next.hasNext() && !page.full(); ) {
            page.add(next.next());
        }
        return page;
    }

    public List<Order> orders() {
        return orders;
    }

    public boolean full() {
        return orders.size() >= limit || rows >= ROWS_MAX;
    }

    /** Returns whether there is room for more. */
    boolean add(Order order) {
        orders.add(order);
        rows += 1L
                + order.children().size()
                + order.fills().size()
                + order.corrections().size()
                + order.amendments().size()
                + order.notes().size();
        return !full();
    }
}
