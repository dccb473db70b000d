package io.crossvenue.router.front;

import io.crossvenue.core.order.Order;
import io.crossvenue.router.archive.OrderPage;
import io.crossvenue.router.call.Notice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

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
        return matches(
                parts.stream()
                        .map(part -> new Notice.Matches(
                                0,
                                part,
                                OrderPage.of(part, limit).full()
                                        ? part.get(part.size() - 1).number()
                                        : 0))
                        .toList(),
                limit);
    }

    static Front.Page matches(List<Notice.Matches> parts, int limit) {
        List<Order> page = new ArrayList<>();
        List<Rest> rests = parts.stream()
                .map(part -> new Rest(new ArrayDeque<>(part.orders()), part.restBelow()))
                .toList();
        // A shard that has more than it sent could have an order that comes before the others' next.
        while (page.size() < limit && rests.stream().noneMatch(rest -> rest.sent.isEmpty() && rest.unsentBelow > 0)) {
            Optional<Rest> next = rests.stream()
                    .filter(rest -> !rest.sent.isEmpty())
                    .min(Comparator.comparing(rest -> rest.sent.getFirst(), NEWEST_FIRST));
            if (next.isEmpty()) {
                return new Front.Page(page, null);
            }
            page.add(next.get().sent.remove());
        }
        return new Front.Page(page, new Cursor(rests.stream().map(Rest::before).toList()));
    }

    /** One shard's orders that are not on the page. */
    private record Rest(Deque<Order> sent, long unsentBelow) {
        /** It is fixed even for a shard that gave the page nothing, whose newer orders would otherwise come on a later page. */
        long before() {
            return sent.isEmpty() ? unsentBelow : sent.getFirst().number() + 1;
        }
    }
}
