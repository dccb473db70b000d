package io.crossvenue.core.position;

import io.crossvenue.core.desk.Adjustment;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Terms;

/**
 * A fill, an adjustment or a payout, as a position counts it.
 *
 * @param size of YES bought, or sold if it is negative
 * @param price of YES
 */
public record Booking(String venue, long size, int price, long feeMicros) {
    public static Booking of(Terms terms, Fill fill) {
        return new Booking(
                fill.venue(),
                terms.yesSide().cost(fill.size()),
                terms.outcome().price(fill.price(), Outcome.YES),
                fill.feeMicros());
    }

    /** The trade that it books, or that it takes out if it is an undo. */
    public static Booking of(Adjustment adjustment) {
        int sign = adjustment.isUndo() ? -1 : 1;
        return new Booking(
                adjustment.venue(), sign * adjustment.size(), adjustment.price(), sign * adjustment.feeMicros());
    }

    /** What is left of it after a bust. */
    Booking busted() {
        return new Booking(venue, 0, price, 0);
    }

    /** What it brings in, after its fee. */
    public long cashMicros() {
        return -Sizes.valueMicros(price, size) - feeMicros;
    }
}
