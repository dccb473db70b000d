package io.crossvenue.api.fix.report;

import io.crossvenue.core.ledger.OrderWeight;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.OrderRef;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a session has reported of each order, by any of the order's names. A finished one is kept while an older state of its order may
 * still arrive, from the stream or in the answer to a call that began before it finished.
 */
public final class ReportedOrders {
    /** An order has two names at first, and was measured at about 300 bytes. */
    private static final int NAME_BYTES = 150;

    private final Map<OrderRef, ReportedOrder> byRef = new HashMap<>();
    private final Deque<Finished> finished = new ArrayDeque<>();
    private final RecentKeys forgotten = new RecentKeys();
    /** Oldest first. */
    private final Set<Long> callsInFlight = new LinkedHashSet<>();

    /** By order id: how many answers that will read its state have yet to be sent. */
    private final Map<String, Integer> kept = new HashMap<>();

    /** The ids of the open orders, by contract. */
    private final Map<String, Set<String>> open = new HashMap<>();

    private final Predicate<Order> shared;
    private long calls;
    private long copiesBytes;

    /** @param shared whether an order that has just come is a replica's own object, and so takes no more memory */
    public ReportedOrders(Predicate<Order> shared) {
        this.shared = shared;
    }

    static List<OrderRef> refsOf(Order order) {
        List<OrderRef> refs = new ArrayList<>();
        refs.add(new OrderRef.ById(order.id()));
        order.keys().forEach(key -> refs.add(new OrderRef.ByKey(key)));
        return refs;
    }

    public @Nullable ReportedOrder get(OrderRef ref) {
        return byRef.get(ref);
    }

    /** About how much heap it takes. */
    public long bytes() {
        return (long) NAME_BYTES * byRef.size() + copiesBytes;
    }

    public boolean anyOpenOn(String contract) {
        return open.containsKey(contract);
    }

    /** Whether this session has told of the order, as far as it remembers. */
    public boolean toldOf(OrderKey key) {
        return byRef.containsKey(new OrderRef.ByKey(key)) || forgotten.contains(key);
    }

    /** Whether the session may have told of an order that it no longer remembers. */
    public boolean hasForgottenAny() {
        return forgotten.hasDroppedAny();
    }

    /** Returns a number for {@link #callEnded}. */
    public long callBegan() {
        callsInFlight.add(++calls);
        return calls;
    }

    public void callEnded(long call) {
        callsInFlight.remove(call);
    }

    /** Keeps this one as the order's newest state until the task is run. If it were forgotten, a correction would pass it by. */
    public Runnable keep(ReportedOrder reported) {
        String id = reported.order().id();
        kept.merge(id, 1, Integer::sum);
        return () -> kept.computeIfPresent(id, (unused, answers) -> answers == 1 ? null : answers - 1);
    }

    /** Call it after each change to the order. {@code before} is its state at the last call, if there was one. */
    void put(ReportedOrder reported, @Nullable Order before) {
        Order order = reported.order();
        copiesBytes -= reported.copyBytes;
        reported.copyBytes = shared.test(order) ? 0 : OrderWeight.of(order);
        copiesBytes += reported.copyBytes;
        if (before != null) {
            before.amendmentsTrimmedIn(order)
                    .forEach(old -> byRef.remove(new OrderRef.ByKey(order.keyOf(old)), reported));
        }
        if (before == null
                || !order.timeline().cancelId().equals(before.timeline().cancelId())) {
            refsOf(order).forEach(ref -> byRef.put(ref, reported));
        } else {
            order.amendmentsFrom(before.amendmentCount())
                    .forEach(added -> byRef.put(new OrderRef.ByKey(order.keyOf(added)), reported));
        }
        if (order.isFinal()) {
            finished.add(new Finished(order, calls));
            open.computeIfPresent(
                    order.key().contract(), (unused, ids) -> ids.remove(order.id()) && ids.isEmpty() ? null : ids);
        } else {
            open.computeIfAbsent(order.key().contract(), unused -> new HashSet<>())
                    .add(order.id());
        }
    }

    /** Forgets the finished order that was put last. */
    void forgetNewest() {
        remove(finished.removeLast().order());
    }

    void forget(Predicate<Order> streamedPast) {
        long oldestCall = callsInFlight.isEmpty()
                ? Long.MAX_VALUE
                : callsInFlight.iterator().next();
        while (!finished.isEmpty()
                && finished.getFirst().lastCall() < oldestCall
                && !kept.containsKey(finished.getFirst().order().id())
                && streamedPast.test(finished.getFirst().order())) {
            Order order = finished.removeFirst().order();
            ReportedOrder reported = byRef.get(new OrderRef.ById(order.id()));
            // If it has been corrected since, it is in the queue again.
            if (reported != null && reported.order().version() == order.version()) {
                remove(order);
            }
            forgotten.add(order.key());
        }
    }

    private void remove(Order order) {
        ReportedOrder reported = byRef.get(new OrderRef.ById(order.id()));
        copiesBytes -= reported == null ? 0 : reported.copyBytes;
        refsOf(order).forEach(byRef::remove);
    }

    private record Finished(Order order, long lastCall) {}
}
