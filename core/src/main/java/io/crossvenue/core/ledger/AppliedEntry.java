package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PackedOrder;
import java.util.List;

/**
 * What one log entry did. It is immutable, so any thread may have it.
 *
 * @param changed the newest version of each order that it changed, in version order
 * @param accepted an order for each new child, as it was when that child was its newest
 * @param finished each order that has just become final
 * @param ended every final version, even one that a later command of the entry has corrected
 * @param rulesChanged the desk changed, or a venue was quarantined
 */
public record AppliedEntry(
        long atMicros,
        List<Order> changed,
        List<Order> accepted,
        List<Order> finished,
        List<PackedOrder> ended,
        boolean rulesChanged) {}
