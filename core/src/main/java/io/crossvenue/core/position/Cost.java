package io.crossvenue.core.position;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Basis;

/**
 * A size and what it cost before fees, as a moving average. Sizes count YES, and are negative for a sale or a short position.
 *
 * @param basisMicros the size times its average price
 * @param boughtMicros what each of the contracts that were last closed had been bought for; 0 until some are
 * @param soldMicros and what it was sold for. If their purchase is busted, that sale opens a short position at this price.
 * @param doubtMicros how far off the basis may be, since a trade was corrected that is no longer listed. Closes shrink it.
 */
public record Cost(long size, long basisMicros, long boughtMicros, long soldMicros, long doubtMicros) {
    static final Cost NONE = new Cost(0, 0);

    Cost(long size, long basisMicros) {
        this(size, basisMicros, 0, 0, 0);
    }

    static Cost of(Basis held) {
        return new Cost(held.size(), held.micros(), 0, 0, held.doubtMicros());
    }

    Basis basis(long trades) {
        return new Basis(size, basisMicros, doubtMicros, trades);
    }

    boolean isKnown() {
        return doubtMicros == 0;
    }

    Cost trade(long traded, int price) {
        RunningCost running = new RunningCost(this);
        running.trade(traded, price);
        return running.cost();
    }

    /** For a trade that is not listed. A new price or a bust leaves the cost known only if nothing has ever been closed. */
    Cost correctedUnlisted(Booking was, Booking now) {
        Cost guess = correctedWithoutRecord(was, now);
        boolean onlyAdds = was.price() == now.price() && Math.abs(now.size()) >= Math.abs(was.size());
        return onlyAdds || !hasClosed() ? guess : guess.unknown();
    }

    boolean mayCount(Booking trade) {
        return hasClosed() || (!closes(trade.size()) && Math.abs(size) >= Math.abs(trade.size()));
    }

    private boolean hasClosed() {
        return boughtMicros != 0 || soldMicros != 0;
    }

    /** As releases up to 0.5.0 kept it. */
    Cost withoutRecords() {
        return new Cost(size, basisMicros, boughtMicros, soldMicros, 0);
    }

    Cost unknown() {
        return new Cost(size, basisMicros, boughtMicros, soldMicros, Sizes.valueMicros(Dollars.ONE, Math.abs(size)));
    }

    /** For a trade that a release up to 0.5.0 booked, with no record of what it closed. Those releases' logs replay by this. */
    Cost correctedWithoutRecord(Booking was, Booking now) {
        long held = closes(was.size()) ? 0 : Long.signum(size) * Math.min(Math.abs(size), Math.abs(was.size()));
        Cost repriced = holding(size, basisMicros + Sizes.valueMicros(now.price() - was.price(), held));
        long more = now.size() - was.size();
        if (Math.abs(now.size()) >= Math.abs(was.size())) {
            return repriced.trade(more, now.price());
        }
        return closes(-more)
                ? holding(size + more, RunningCost.share(repriced.basisMicros, size + more, size))
                : repriced.takeOut(-more, now.price());
    }

    /** Takes out size that a trade opened. If later trades have closed it, they now open some. */
    private Cost takeOut(long opened, int price) {
        long left = size - opened;
        return size == 0 || closes(left)
                ? holding(left, Sizes.totalMicros(opened > 0 ? soldMicros : boughtMicros, left))
                : holding(left, basisMicros - Sizes.valueMicros(price, opened));
    }

    private boolean closes(long traded) {
        return RunningCost.opposite(size, traded);
    }

    /** Taking out a trade that has partly been closed could leave an average that is no price, so it is kept from 0 to 1. */
    private Cost holding(long held, long micros) {
        long wholeMicros = Sizes.valueMicros(Dollars.ONE, held);
        return new Cost(
                held,
                Math.max(Math.min(0, wholeMicros), Math.min(Math.max(0, wholeMicros), micros)),
                boughtMicros,
                soldMicros,
                isKnown() ? 0 : Math.abs(wholeMicros));
    }
}
