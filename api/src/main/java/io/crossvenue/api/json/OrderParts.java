package io.crossvenue.api.json;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Correction;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import java.util.List;

/** An order, and as much of its lists as one message shows. */
public record OrderParts(
        Order order, List<Child> children, List<Fill> fills, List<Correction> corrections, boolean small) {
    private static final int LIGHT_OBJECTS_MAX = 600;

    public static OrderParts all(Order order) {
        return new OrderParts(order, order.children(), order.fills(), order.corrections(), false);
    }

    /** Only the children that have not settled, and the trades after the first so many. */
    public static OrderParts small(Order order, int fillsBefore, int correctionsBefore) {
        return new OrderParts(
                order,
                order.unsettledChildren(),
                after(order.fills(), fillsBefore),
                after(order.corrections(), correctionsBefore),
                true);
    }

    /** Whether writing these would keep a loop from its sockets for more than a fraction of a millisecond. */
    public static boolean heavy(List<Order> orders) {
        int objects = 0;
        for (Order order : orders) {
            objects += all(order).objects();
        }
        return objects > LIGHT_OBJECTS_MAX;
    }

    public boolean heavy() {
        return objects() > LIGHT_OBJECTS_MAX;
    }

    private int objects() {
        return 2 + children.size() + fills.size() + corrections.size();
    }

    private static <T> List<T> after(List<T> list, int count) {
        return list.subList(Math.min(count, list.size()), list.size());
    }
}
