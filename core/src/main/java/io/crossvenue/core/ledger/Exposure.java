package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.NavigableMap;
import java.util.TreeMap;

/** What one trader's orders in memory could add to their position in one contract, kept as running sums. */
final class Exposure {
    /** By version. Only those that have traded. */
    private final NavigableMap<Long, Order> finished = new TreeMap<>();

    private int open;
    private long buying;
    private long selling;

    void add(Order order) {
        if (!order.isFinal()) {
            sum(order, 1);
        } else if (!order.fills().isEmpty() || !order.corrections().isEmpty()) {
            finished.put(order.version(), order);
        }
    }

    void remove(Order order) {
        if (order.isFinal()) {
            finished.remove(order.version());
        } else {
            sum(order, -1);
        }
    }

    boolean isEmpty() {
        return open == 0 && finished.isEmpty();
    }

    /** In this side's direction, on top of a holding that counts all finished orders through that version. */
    long most(Side side, long throughVersion) {
        long most = side == Side.BUY ? buying : selling;
        for (Order order : finished.tailMap(throughVersion, false).values()) {
            most += most(order, side, throughVersion);
        }
        return most;
    }

    /** One order's part. An open order on this side counts whole, unknown children included. */
    static long most(Order order, Side side, long throughVersion) {
        if (order.isFinal() || order.terms().yesSide() != side) {
            return side.cost(order.isFinal() ? order.netYesSince(throughVersion) : order.netYes());
        }
        Terms amending = order.amending();
        // Busted size is never routed again.
        return Math.max(order.terms().size(), amending == null ? 0 : amending.size())
                + order.netFilled()
                - order.filled();
    }

    private void sum(Order order, int sign) {
        open += sign;
        buying += sign * most(order, Side.BUY, 0);
        selling += sign * most(order, Side.SELL, 0);
    }
}
