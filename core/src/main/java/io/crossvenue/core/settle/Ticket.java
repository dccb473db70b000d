package io.crossvenue.core.settle;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;

/** A child in its venue's own terms. */
public record Ticket(
        String childId,
        String symbol,
        Side side,
        int price,
        long size,
        boolean immediate,
        long lastEntryMicros,
        boolean postOnly) {
    static Ticket of(Order order, Child child) {
        Intent intent = child.intent();
        Outcome ordered = order.terms().outcome();
        Outcome listed = intent.listing().outcome();
        return new Ticket(
                child.id(),
                intent.listing().symbol(),
                ordered.side(order.terms().side(), listed),
                ordered.price(intent.price(), listed),
                intent.size(),
                !intent.resting(),
                intent.lastEntryMicros(),
                order.terms().options().postOnly());
    }
}
