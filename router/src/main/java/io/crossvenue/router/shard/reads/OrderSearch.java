package io.crossvenue.router.shard.reads;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.ledger.OrderTable;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderIds;
import io.crossvenue.core.order.OrderRef;
import io.crossvenue.router.archive.FinishedOrders;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A search for one order, which is in memory or else in the archive.
 *
 * @param owner limits it to that trader's orders, unless it is empty
 */
public record OrderSearch(OrderIds ids, String owner, OrderRef ref) {
    public @Nullable Order in(OrderTable orders) {
        return ref instanceof OrderRef.ByKey byKey ? orders.byKey(byKey.key()) : orders.byNumber(number());
    }

    public Optional<Order> stored(FinishedOrders orders) {
        if (ref instanceof OrderRef.ByKey byKey) {
            return Optional.ofNullable(orders.byKey(byKey.key()));
        }
        return number() > 0 ? Optional.ofNullable(orders.byNumber(number())) : Optional.empty();
    }

    /** Another trader's order is as unknown as one that does not exist. */
    public Order result(@Nullable Order inMemory, Optional<Order> stored) {
        Order order = inMemory == null ? stored.orElse(null) : inMemory;
        if (order == null
                || (ref instanceof OrderRef.ById byId && !byId.orderId().equals(order.id()))
                || !(owner.isEmpty() || owner.equals(order.key().trader()))) {
            throw new Refusal(Refusal.Kind.NOT_FOUND, "unknown order");
        }
        return order;
    }

    private long number() {
        return ids.number(((OrderRef.ById) ref).orderId());
    }
}
