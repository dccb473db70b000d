package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Order;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An index of orders by a number that no two share. It is built when first read, so a replica that serves no lists never pays for it. */
final class SortedOrders {
    private final Predicate<Order> included;
    private final ToLongFunction<Order> key;
    private @Nullable NavigableMap<Long, Order> sorted;

    SortedOrders(Predicate<Order> included, ToLongFunction<Order> key) {
        this.included = included;
        this.key = key;
    }

    /** {@code all} is read only the first time. */
    NavigableMap<Long, Order> read(Stream<Order> all) {
        NavigableMap<Long, Order> built = sorted;
        if (built == null) {
            built = new TreeMap<>();
            sorted = built;
            all.forEach(order -> replace(null, order));
        }
        return Collections.unmodifiableNavigableMap(built);
    }

    void replace(@Nullable Order old, @Nullable Order next) {
        if (sorted == null) {
            return;
        }
        if (old != null) {
            sorted.remove(key.applyAsLong(old));
        }
        if (next != null && included.test(next)) {
            sorted.put(key.applyAsLong(next), next);
        }
    }
}
