package io.crossvenue.core.ledger;

import io.crossvenue.core.Fingerprint;
import io.crossvenue.core.order.ChildList;
import io.crossvenue.core.order.Holders;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PositionKey;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One broker's open orders that have unsettled children, by position. A customer's close then visits only that customer's, even
 * just after a takeover.
 */
final class OpenOrdersOfCustomers {
    private final OrderTable table;
    private final NumbersByHash byPosition;

    /** Of the positions that a close has asked about, until no child is left. */
    private final Map<PositionKey, UnsettledChildren> unsettled = new HashMap<>();

    OpenOrdersOfCustomers(OrderTable table) {
        this.table = table;
        byPosition = new NumbersByHash();
    }

    /** It copies one array, and visits no order. */
    OpenOrdersOfCustomers(OrderTable table, OpenOrdersOfCustomers other) {
        this.table = table;
        byPosition = new NumbersByHash(other.byPosition);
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
        boolean had = old != null && hasChildOut(old);
        boolean has = hasChildOut(order);
        if (had && !has) {
            byPosition.remove(hash(order), order.number());
        } else if (has && !had) {
            byPosition.add(hash(order), order.number());
        }
        UnsettledChildren totals = unsettled.isEmpty() ? null : unsettled.get(PositionKey.of(order));
        if (totals != null) {
            totals.put(old, order);
            if (totals.isEmpty()) {
                unsettled.remove(PositionKey.of(order));
            }
        }
    }

    private static boolean hasChildOut(Order order) {
        return !order.isFinal() && !ChildList.allSettled(order.children());
    }

    private static long hash(Order order) {
        return hash(order.key().contract(), order.terms().options().account());
    }

    private static long hash(String contract, String account) {
        return Fingerprint.quick(contract.hashCode(), account);
    }
}
