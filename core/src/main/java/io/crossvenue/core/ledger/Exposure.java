package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/** What one trader's orders in memory could add to their position in one contract, kept as running sums. */
final class Exposure {
    /** By version: {@link Order#netYesSince} of those that have traded. */
    private final NavigableMap<Long, LongUnaryOperator> finished = new TreeMap<>();

    private final Object owner;
    private int open;
    private long buying;
    private long selling;

    Exposure(Object owner) {
        this.owner = owner;
    }

    /** Itself if it is theirs, and otherwise a copy that is. */
    Exposure ownedBy(Object user) {
        if (user.equals(owner)) {
            return this;
        }
        Exposure copy = new Exposure(user);
        copy.finished.putAll(finished);
        copy.open = open;
        copy.buying = buying;
        copy.selling = selling;
        return copy;
    }

    void add(Order order) {
        if (!order.isFinal()) {
            sum(order, 1);
        } else if (!order.fills().isEmpty() || !order.corrections().isEmpty()) {
            long netYes = order.netYes();
            // Only a corrected order is kept whole, since the rest are in memory as bytes.
            finished.put(order.version(), order.end() == null ? through -> netYes : order::netYesSince);
        }
    }

    void remove(Order order) {
        if (order.isFinal()) {
            removeFinished(order.version());
        } else {
            sum(order, -1);
        }
    }

    void removeFinished(long version) {
        finished.remove(version);
    }

    boolean isEmpty() {
        return open == 0 && finished.isEmpty();
    }

    /** In this side's direction, on top of a holding that counts all finished orders through that version. */
    long most(Side side, long throughVersion) {
        long most = side == Side.BUY ? buying : selling;
        for (LongUnaryOperator netYesSince :
                finished.tailMap(throughVersion, false).values()) {
            most += side.cost(netYesSince.applyAsLong(throughVersion));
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
