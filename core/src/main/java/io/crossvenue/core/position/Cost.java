package io.crossvenue.core.position;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;

/**
 * A size and what it cost before fees, as a moving average. Sizes count YES, and are negative for a sale or a short position.
 *
 * @param basisMicros the size times its average price
 * @param boughtMicros what a contract had been bought for when some were last closed; 0 until then
 * @param soldMicros and what it was sold for. A bust that reopens those contracts brings them back at one of these.
 */
public record Cost(long size, long basisMicros, long boughtMicros, long soldMicros) {
    static final Cost NONE = new Cost(0, 0, 0, 0);

    /** A trade that crosses zero closes all that is held, and opens the rest at its own price. */
    Cost trade(long traded, int price) {
        if (!closes(traded)) {
            return holding(size + traded, basisMicros + Sizes.valueMicros(price, traded));
        }
        long left = size + traded;
        long leftMicros = closes(left) ? Sizes.valueMicros(price, left) : shareMicros(left);
        long priceMicros = price * Dollars.MICROS_PER_PRICE_UNIT;
        return size > 0
                ? new Cost(left, leftMicros, averageMicros(), priceMicros)
                : new Cost(left, leftMicros, priceMicros, averageMicros());
    }

    /** A trade that has been booked now has other figures. */
    Cost corrected(Booking was, Booking now) {
        long more = now.size() - was.size();
        Cost repriced = reprice(was.size(), now.price() - was.price());
        return Math.abs(now.size()) < Math.abs(was.size())
                ? repriced.bust(-more, now.price())
                : repriced.trade(more, now.price());
    }

    /** A trade that added to the position comes out at its own price. One that closed some brings them back at their cost. */
    Cost bust(long traded, int price) {
        long left = size - traded;
        if (closes(traded)) {
            return holding(left, shareMicros(left));
        } else if (size == 0 || closes(left)) {
            return holding(left, Sizes.totalMicros(left > 0 ? boughtMicros : soldMicros, left));
        }
        return holding(left, basisMicros - Sizes.valueMicros(price, traded));
    }

    /** A new price changes the cost of as much of its trade as is still held. */
    Cost reprice(long traded, int change) {
        long held = closes(traded) ? 0 : Long.signum(size) * Math.min(Math.abs(size), Math.abs(traded));
        return holding(size, basisMicros + Sizes.valueMicros(change, held));
    }

    /** The size must not be 0. */
    long averageMicros() {
        return Sizes.eachMicros(Math.abs(basisMicros), Math.abs(size));
    }

    private boolean closes(long traded) {
        return Long.signum(size) * Long.signum(traded) < 0;
    }

    /** The product can be too large for a long. Floating point rounds the same way on every replica. */
    private long shareMicros(long part) {
        return Math.round((double) basisMicros * part / size);
    }

    /** Taking out a trade that has partly been closed could leave an average that is no price, so it is kept from 0 to 1. */
    private Cost holding(long held, long micros) {
        long wholeMicros = Sizes.valueMicros(Dollars.ONE, held);
        return new Cost(
                held,
                Math.max(Math.min(0, wholeMicros), Math.min(Math.max(0, wholeMicros), micros)),
                boughtMicros,
                soldMicros);
    }
}
