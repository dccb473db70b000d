package io.crossvenue.core.ledger;

import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PositionKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One broker's open orders by position, so that a customer's close visits only that customer's, even just after a takeover. */
final class OpenOrdersOfCustomers {
    private final OrderTable table;
    private final KeyHashes byPosition;

    /** Of the positions that a close has asked about, until an order of theirs ends and leaves no child. */
    private final Map<PositionKey, UnsettledChildren> unsettled = new HashMap<>();

    OpenOrdersOfCustomers(OrderTable table) {
        this.table = table;
        byPosition = new KeyHashes();
    }

    /** It copies one array, and visits no order. */
    OpenOrdersOfCustomers(OrderTable table, OpenOrdersOfCustomers other) {
        this.table = table;
        byPosition = new KeyHashes(other.byPosition);
    }

    UnsettledChildren unsettled(PositionKey position) {
        UnsettledChildren known = unsettled.get(position);
        if (known != null) {
            return known;
        }
        UnsettledChildren built = new UnsettledChildren();
        byPosition.forEach(hash(position.contract(), Holders.account(position.holder())), number -> {
            Order order = table.get(number);
            if (PositionKey.of(order).equals(position)) {
                built.put(null, order);
                unsettled.put(position, built);
            }
        });
        return built;
    }

    void put(@Nullable Order old, Order order) {
        boolean wasOpen = old != null && !old.isFinal();
        if (wasOpen && order.isFinal()) {
            byPosition.remove(hash(order), order.number());
        } else if (!wasOpen && !order.isFinal()) {
            byPosition.add(hash(order), order.number());
        }
        UnsettledChildren totals = unsettled.isEmpty() ? null : unsettled.get(PositionKey.of(order));
        if (totals != null) {
            totals.put(old, order);
            if (order.isFinal() && totals.isEmpty()) {
                unsettled.remove(PositionKey.of(order));
            }
        }
    }

    private static long hash(Order order) {
        return hash(order.key().contract(), order.terms().options().account());
    }

    private static long hash(String contract, String account) {
        return Fingerprint.quick(contract.hashCode(), account);
    }
}
