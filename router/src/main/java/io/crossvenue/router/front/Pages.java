package io.crossvenue.router.front;

import io.crossvenue.core.order.Order;
import io.crossvenue.router.archive.Pageful;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Makes one page from each shard's next orders.
 *
 * @param first which of two shards' next orders comes first
 * @param position what a shard's cursor holds after an order
 */
record Pages(Comparator<Order> first, ToLongFunction<Order> position) {
    static final Pages NEWEST =
            new Pages(Comparator.comparingLong(Order::createdAtMicros).reversed(), Order::number);
    static final Pages FINISHED = new Pages(Comparator.comparingLong(Order::updatedAtMicros), Order::version);

    Front.Page merge(List<Long> from, List<List<Order>> parts, int limit) {
        List<Long> positions = new ArrayList<>(from);
        List<Order> page = new ArrayList<>();
        int[] taken = new int[parts.size()];
        while (page.size() < limit) {
            Optional<Integer> next = IntStream.range(0, taken.length)
                    .filter(shard -> taken[shard] < parts.get(shard).size())
                    .boxed()
                    .min(Comparator.comparing(shard -> parts.get(shard).get(taken[shard]), first));
            if (next.isEmpty()) {
                return new Front.Page(page, null);
            }
            Order order = parts.get(next.get()).get(taken[next.get()]++);
            page.add(order);
            positions.set(next.get(), position.applyAsLong(order));
            List<Order> part = parts.get(next.get());
            if (taken[next.get()] == part.size() && Pageful.of(part, limit).full()) {
                break; // That shard may have more, which could come before the others' next.
            }
        }
        return new Front.Page(page, new Cursor(positions));
    }
}
