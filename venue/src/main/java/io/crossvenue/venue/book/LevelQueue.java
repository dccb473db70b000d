package io.crossvenue.venue.book;

import io.crossvenue.venue.child.VenueChild;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** The orders at one price, oldest first. */
final class LevelQueue {
    private final Deque<Order> orders = new ArrayDeque<>(4);
    private long deskSize;

    long deskSize() {
        return deskSize;
    }

    /** Null if the oldest order is another firm's. */
    @Nullable
    VenueChild frontChild() {
        return orders.element().child;
    }

    long frontSize() {
        return orders.element().size;
    }

    void add(@Nullable VenueChild child, long size) {
        if (size > 0) {
            orders.add(new Order(child, size));
            deskSize += child == null ? 0 : size;
        }
    }

    void takeFront(long size) {
        Order front = orders.element();
        front.size -= size;
        deskSize -= front.child == null ? 0 : size;
        if (front.size == 0) {
            orders.remove();
        }
    }

    void remove(VenueChild child) {
        orders.removeIf(order -> child.equals(order.child));
        deskSize -= child.history().left();
    }

    void reduce(VenueChild child, long by) {
        orders.stream().filter(order -> child.equals(order.child)).forEach(order -> order.size -= by);
        deskSize -= by;
    }

    /** Other firms add size at the back, and cancel their newest first. */
    void changeOthers(long by) {
        if (by > 0 && !orders.isEmpty() && orders.getLast().child == null) {
            orders.getLast().size += by;
        } else if (by > 0) {
            add(null, by);
        }
        long toCancel = -by;
        for (Iterator<Order> newest = orders.descendingIterator(); toCancel > 0; ) {
            Order order = newest.next();
            if (order.child == null) {
                long cancelled = Math.min(toCancel, order.size);
                toCancel -= cancelled;
                order.size -= cancelled;
                if (order.size == 0) {
                    newest.remove();
                }
            }
        }
    }

    private static final class Order {
        final @Nullable VenueChild child;
        long size;

        Order(@Nullable VenueChild child, long size) {
            this.child = child;
            this.size = size;
        }
    }
}
