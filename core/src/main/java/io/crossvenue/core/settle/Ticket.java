package io.crossvenue.core.settle;

import io.crossvenue.core.desk.Finality;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;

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
    public static Ticket of(Terms terms, Child child) {
        Intent intent = child.intent();
        Outcome ordered = terms.outcome();
        Outcome listed = intent.listing().outcome();
        return new Ticket(
                child.id(),
                intent.listing().symbol(),
                ordered.side(terms.side(), listed),
                ordered.price(intent.price(), listed),
                intent.size(),
                !intent.resting(),
                intent.lastEntryMicros(),
                terms.options().postOnly());
    }

    /** Whether "not found" as of this time, in answer to a query sent after the child, is the venue's last word. */
    boolean cannotArrive(long asOfMicros, Finality finality) {
        return lastEntryMicros != 0 ? asOfMicros > lastEntryMicros : finality == Finality.ORDERED;
    }
}
