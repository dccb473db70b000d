package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The newest version of each of one trader's orders in memory, with the indexes that lists, streams and limits need. */
public final class TraderOrders {
    private final Map<Long, Order> orders = new LinkedHashMap<>();
    private final SortedOrders open = new SortedOrders(order -> !order.isFinal(), Order::number);
    private final SortedOrders byNumber = new SortedOrders(order -> true, Order::number);
    private final SortedOrders byVersion = new SortedOrders(order -> true, Order::version);
    /** By contract. Null until a position limit is first checked. */
    private @Nullable Map<String, Exposure> exposures;

    TraderOrders() {}

    public NavigableMap<Long, Order> openByNumber() {
        return open.read(all());
    }

    public NavigableMap<Long, Order> byNumber() {
        return byNumber.read(all());
    }

    public NavigableMap<Long, Order> byVersion() {
        return byVersion.read(all());
    }

    /** See {@link Exposure#most(Side, long)}. */
    long exposure(String contract, Side side, long throughVersion) {
        if (exposures == null) {
            exposures = new HashMap<>();
            all().forEach(order -> expose(null, order));
        }
        Exposure exposure = Objects.requireNonNull(exposures).get(contract);
        return exposure == null ? 0 : exposure.most(side, throughVersion);
    }

    void put(Order order) {
        replace(orders.put(order.number(), order), order);
    }

    void remove(Order order) {
        replace(orders.remove(order.number()), null);
    }

    private Stream<Order> all() {
        return orders.values().stream();
    }

    private void replace(@Nullable Order old, @Nullable Order next) {
        open.replace(old, next);
        byNumber.replace(old, next);
        byVersion.replace(old, next);
        expose(old, next);
    }

    private void expose(@Nullable Order old, @Nullable Order next) {
        Order either = next == null ? old : next;
        if (exposures == null || either == null) {
            return;
        }
        Exposure exposure = exposures.computeIfAbsent(either.key().contract(), contract -> new Exposure());
        if (old != null) {
            exposure.remove(old);
        }
        if (next != null) {
            exposure.add(next);
        }
        if (exposure.isEmpty()) {
            exposures.remove(either.key().contract());
        }
    }
}
