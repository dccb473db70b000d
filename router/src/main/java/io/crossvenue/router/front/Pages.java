package io.crossvenue.router.front;

import io.crossvenue.core.order.Order;
import io.crossvenue.router.archive.OrderPage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Makes one page from each shard's next orders. */
final class Pages {
    private static final Comparator<Order> NEWEST_FIRST =
            Comparator.comparingLong(Order::createdAtMicros).reversed();

    private Pages() {}

    /** {@code from} and {@code parts} have an item for each shard. */
    interface Join {
        Front.Page of(List<Long> from, List<List<Order>> parts, int limit);
    }

    /** All that the shards sent. Merging by time would drop most of it, to be read again for the next page. */
    static Front.Page finished(List<Long> from, List<List<Order>> parts, int limit) {
        List<Long> positions = new ArrayList<>(from);
        List<Order> page = new ArrayList<>();
        for (int shard = 0; shard < parts.size(); shard++) {
            for (Order order : parts.get(shard)) {
                page.add(order);
                positions.set(shard, order.version());
            }
        }
        boolean more = parts.stream().anyMatch(part -> OrderPage.of(part, limit).full());
        return new Front.Page(page, more ? new Cursor(positions) : null);
    }

    static Front.Page newest(List<List<Order>> parts, int limit) {
        List<Order> page = new ArrayList<>();
        int[] taken = new int[parts.size()];
        while (page.size() < limit) {
            Optional<Integer> next = IntStream.range(0, taken.length)
                    .filter(shard -> taken[shard] < parts.get(shard).size())
                    .boxed()
                    .min(Comparator.comparing(shard -> parts.get(shard).get(taken[shard]), NEWEST_FIRST));
            if (next.isEmpty()) {
                return new Front.Page(page, null);
            }
            Order order = parts.get(next.get()).get(taken[next.get()]++);
            page.add(order);
            List<Order> part = parts.get(next.get());
            if (taken[next.get()] == part.size() && OrderPage.of(part, limit).full()) {
                break; // That shard may have more, which could come before the others' next.
            }
        }
        return new Front.Page(
                page,
                new Cursor(IntStream.range(0, taken.length)
                        .mapToObj(shard -> restBefore(parts.get(shard), taken[shard]))
                        .toList()));
    }

    /** It is fixed even for a shard that gave the page nothing, whose newer orders would otherwise come on a later page. */
    private static long restBefore(List<Order> part, int taken) {
        if (taken > 0) {
            return part.get(taken - 1).number();
        }
        return part.isEmpty() ? 0 : part.get(0).number() + 1;
    }
}
