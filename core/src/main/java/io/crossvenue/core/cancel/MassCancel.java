package io.crossvenue.core.cancel;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.TokenRange;

/**
 * The orders that a cancel-all or a lapsed lease stops, of those that were open when it was saved. It is stored.
 *
 * <p>A cancel that was held up spares the orders that their trader decided on meanwhile. Those are the ones dated after
 * {@code sparesAfterMicros}, through {@code sparesThroughMicros}. A date past that is from clocks that have since been set back.
 *
 * @param behind the orders that followed it on its FIX connection, which it spares whatever their dates
 */
public record MassCancel(OrderSelection orders, long sparesAfterMicros, long sparesThroughMicros, TokenRange behind) {
    public static MassCancel ofLapsed(Lease.Id lease) {
        return new MassCancel(OrderSelection.under(lease), 0, 0, TokenRange.NONE);
    }

    public boolean covers(Order order) {
        long decidedMicros = order.decidedAtMicros() == 0 ? order.createdAtMicros() : order.decidedAtMicros();
        return orders.covers(order.key(), order.terms())
                && (decidedMicros <= sparesAfterMicros || decidedMicros > sparesThroughMicros)
                && !behind.has(order);
    }

    public Stop reason() {
        return orders.lease().isEmpty() ? Stop.TRADER : Stop.LEASE;
    }
}
