package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.Status;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The orders that a ledger holds in memory: all open ones, and finished ones until they are evicted. A corrected final order is among the finished once for each of its versions, since every archive must get them all. */
public final class OrderTable {
    private final Map<Long, Order> byNumber = new LinkedHashMap<>();
    private final Map<OrderKey, Long> byKey = new HashMap<>();
    private final Map<String, TraderOrders> byTrader = new HashMap<>();
    private final SortedOrders openByNumber = new SortedOrders(order -> !order.isFinal(), Order::number);
    private final Deque<Order> finished = new ArrayDeque<>();

    private int open;
    private int paused;

    OrderTable(Collection<Order> orders) {
        for (Order order : orders) {
            if (!byNumber.containsKey(order.number())) {
                index(order);
            }
        }
        orders.stream()
                .filter(Order::isFinal)
                .sorted(Comparator.comparingLong(Order::version))
                .forEach(finished::add);
    }

    public @Nullable Order byNumber(long number) {
        return byNumber.get(number);
    }

    public @Nullable Order byKey(OrderKey key) {
        Long number = byKey.get(key);
        return number == null ? null : byNumber.get(number);
    }

    /** Each order's newest version. */
    public Collection<Order> all() {
        return Collections.unmodifiableCollection(byNumber.values());
    }

    public Stream<Order> open() {
        return byNumber.values().stream().filter(order -> !order.isFinal());
    }

    public NavigableMap<Long, Order> openByNumber() {
        return openByNumber.read(open());
    }

    /** Oldest first. */
    public Stream<Order> of(String trader) {
        return indexesOf(trader).byNumber().values().stream();
    }

    /** It is good until the table next changes. */
    public TraderOrders indexesOf(String trader) {
        TraderOrders orders = byTrader.get(trader);
        return orders == null ? new TraderOrders() : orders;
    }

    /** In version order. */
    public Collection<Order> finished() {
        return Collections.unmodifiableCollection(finished);
    }

    public int openCount() {
        return open;
    }

    public int pausedCount() {
        return paused;
    }

    /** All that the constructor needs. */
    List<Order> withSuperseded() {
        List<Order> all = new ArrayList<>(byNumber.values());
        finished.stream().filter(order -> !newest(order)).forEach(all::add);
        return all;
    }

    void put(Order order) {
        index(order);
        if (order.isFinal()) {
            finished.add(order);
        }
    }

    void evict(long through) {
        while (!finished.isEmpty() && finished.getFirst().version() <= through) {
            Order order = finished.removeFirst();
            if (newest(order)) {
                byNumber.remove(order.number());
                order.keys().forEach(key -> byKey.remove(key, order.number()));
                indexesOf(order.key().trader()).remove(order);
            }
        }
    }

    private boolean newest(Order order) {
        return Objects.requireNonNull(byNumber.get(order.number())).version() == order.version();
    }

    private void index(Order order) {
        Order old = byNumber.put(order.number(), order);
        open += (order.isFinal() ? 0 : 1) - (old == null || old.isFinal() ? 0 : 1);
        paused += (order.status() == Status.PAUSED ? 1 : 0) - (old != null && old.status() == Status.PAUSED ? 1 : 0);
        if (old == null || old.amendments().size() != order.amendments().size()) {
            order.keys().forEach(key -> byKey.putIfAbsent(key, order.number()));
        }
        if (!order.timeline().cancelId().isEmpty()) {
            // Cancels may share an id, which then finds the latest of their orders.
            byKey.merge(order.key().ofCancel(order.timeline().cancelId()), order.number(), Math::max);
        }
        byTrader.computeIfAbsent(order.key().trader(), trader -> new TraderOrders())
                .put(order);
        openByNumber.replace(old, order);
    }
}
