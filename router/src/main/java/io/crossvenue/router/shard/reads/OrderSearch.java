package io.crossvenue.router.shard.reads;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.history.History;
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

    /** @param mayHaveBeen the archive may have removed or skipped it, and positions outlive that */
    record Archived(Optional<Order> order, boolean mayHaveBeen) {}

    Archived archived(FinishedOrders orders) {
        return new Archived(stored(orders), ref instanceof OrderRef.ById && number() <= orders.highestRemoved());
    }

    /**
     * Another trader's order is as unknown as one that does not exist.
     *
     * @param keptSinceMicros an order that was lost before then would have been removed by now
     */
    public Order result(@Nullable Order inMemory, Optional<Order> stored, History history, long keptSinceMicros) {
        return result(inMemory, new Archived(stored, false), history, keptSinceMicros);
    }

    /** The same, but it calls an order lost only if no position can count its fills, since an operator books them on that word. */
    Order result(@Nullable Order inMemory, Archived stored, History history, long keptSinceMicros) {
        Order order = inMemory == null ? stored.order.orElse(null) : inMemory;
        String lostId = order == null ? lostId(history) : null;
        if (lostId != null) {
            throw new Refusal(
                    stored.mayHaveBeen ? RefusalCode.NOT_KEPT : RefusalCode.LOST,
                    "the cluster has lost order " + lostId + ". It may have traded: ask an operator to reconcile");
        }
        if (order == null
                || (ref instanceof OrderRef.ById byId && !byId.orderId().equals(order.id()))
                || !(owner.isEmpty() || owner.equals(order.key().trader()))) {
            throw history.mayLackOrdersSince(keptSinceMicros) ? doubt() : unknown();
        }
        return order;
    }

    private static Refusal unknown() {
        return new Refusal(Refusal.Kind.NOT_FOUND, "unknown order");
    }

    /** Over FIX a key may be another kind of name, so its search must be able to go on. */
    private Refusal doubt() {
        if (ref instanceof OrderRef.ByKey) {
            return mayBeLost();
        }
        // Shard 0 also answers for the ids of shards that the cluster may have forgotten.
        String id = ((OrderRef.ById) ref).orderId();
        int shard = OrderIds.shardOfOrder(ids.cluster(), id);
        return shard >= 0 && new OrderIds(ids.cluster(), shard).number(id) > 0
                ? new Refusal(RefusalCode.NOT_KEPT, mayBeLost().detail())
                : unknown();
    }

    public static Refusal mayBeLost() {
        return new Refusal(
                Refusal.Kind.MAY_BE_LOST,
                "no such order is known now, but the cluster may have lost it, and it may have traded: ask an operator to reconcile");
    }

    /** Nothing tells whose a lost order was, so one that is asked for by its id is not limited to its owner. */
    private @Nullable String lostId(History history) {
        if (ref instanceof OrderRef.ByKey byKey) {
            return owner.isEmpty() || owner.equals(byKey.key().trader()) ? history.forgottenOrder(byKey.key()) : null;
        }
        String id = ((OrderRef.ById) ref).orderId();
        return history.forgot(id) ? id : null;
    }

    private long number() {
        return ids.number(((OrderRef.ById) ref).orderId());
    }
}
