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
 * @param closed how many those are: all that have been closed since the position last grew
 * @param turnover each close adds the logarithm of the factor by which it shrinks the position. A close takes the same share of
 *     every earlier purchase, so the rise since a purchase tells how much of it is left. Only differences count, and it may wrap.
 */
public record Cost(long size, long basisMicros, long boughtMicros, long soldMicros, long closed, long turnover) {
    static final Cost NONE = new Cost(0, 0);

    private static final double TURNOVER_UNITS = 1e10;
    /** Stands for the infinite logarithm of a close that leaves nothing. */
    private static final double ALL_CLOSED = 40;

    Cost(long size, long basisMicros) {
        this(size, basisMicros, 0, 0, 0, 0);
    }

    Basis basis(long trades) {
        return new Basis(size, basisMicros, turnover, trades);
    }

    /** A trade that crosses zero closes all that is held, and opens the rest at its own price. */
    Cost trade(long traded, int price) {
        return tradeWorth(traded, Sizes.valueMicros(price, traded));
    }

    /**
     * A trade that was booked onto {@code before} shrinks. What it had opened comes out first, at the trade's own price. What it had
     * closed then comes back at what that had cost.
     */
    Cost bust(Basis before, long was, long now, int price) {
        long wasClosed = closedBy(was, before);
        long nowClosed = closedBy(now, before);
        long opened = (was - wasClosed) - (now - nowClosed);
        Cost rest = opened == 0 ? this : takeOut(opened, price, shareLeft(before, was));
        long back = nowClosed - wasClosed;
        if (back == 0) {
            return rest;
        }
        Cost reopened = rest.tradeWorth(back, new Cost(before.size(), before.micros()).shareMicros(back));
        return reopened.turnover == turnoverAfter(before, was) ? reopened.at(turnoverAfter(before, now)) : reopened;
    }

    /** A new price changes the cost of as much of its trade as is still held. */
    Cost reprice(Basis before, long traded, int change) {
        long opened = closes(traded) ? 0 : traded - closedBy(traded, before);
        return opened == 0
                ? this
                : holding(
                        size,
                        basisMicros
                                + Math.round(
                                        Sizes.valueMicros(change, 1) * stillHeld(opened, shareLeft(before, traded))));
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
                ? holding(size + more, repriced.shareMicros(size + more))
                : repriced.takeOut(-more, now.price(), 1);
    }

    /** As releases up to 0.5.0 kept it. */
    Cost withoutRecords() {
        return new Cost(size, basisMicros, boughtMicros, soldMicros, 0, 0);
    }

    private Cost tradeWorth(long traded, long valueMicros) {
        long left = size + traded;
        if (!closes(traded)) {
            return new Cost(0, 0, boughtMicros, soldMicros, 0, turnover).holding(left, basisMicros + valueMicros);
        }
        long closing = Math.min(Math.abs(size), Math.abs(traded));
        long heldMicros = averageMicros(basisMicros, size);
        long priceMicros = averageMicros(valueMicros, traded);
        return new Cost(
                left,
                closes(left) ? Math.round((double) valueMicros / traded * left) : shareMicros(left),
                blend(boughtMicros, size > 0 ? heldMicros : priceMicros, closing),
                blend(soldMicros, size > 0 ? priceMicros : heldMicros, closing),
                closes(left) ? 0 : closed + closing,
                turnoverAfter(basis(0), traded));
    }

    /** Takes out size that a trade opened. Later trades have closed all but a share of it, and now close other size or open some. */
    private Cost takeOut(long opened, int price, double share) {
        long left = size - opened;
        long closedAtMicros = opened > 0 ? soldMicros : boughtMicros;
        if (closes(opened)) {
            return holding(left, basisMicros + Sizes.totalMicros(closedAtMicros, -opened));
        } else if (size == 0 || left == 0 || closes(left)) {
            return holding(left, Sizes.totalMicros(closedAtMicros, left));
        }
        double held = stillHeld(opened, share);
        double othersLeft = left / (size - held);
        return holding(left, Math.round((basisMicros - Sizes.valueMicros(price, 1) * held) * othersLeft))
                .at(turnover + turnoverOf(othersLeft));
    }

    private double stillHeld(long opened, double share) {
        return Long.signum(opened) * Math.min((double) Math.abs(size), Math.abs(opened) * share);
    }

    /** The share of what this trade opened that no later one has closed. */
    private double shareLeft(Basis before, long traded) {
        return StrictMath.exp(-Math.max(0, turnover - turnoverAfter(before, traded)) / TURNOVER_UNITS);
    }

    private static long turnoverAfter(Basis before, long traded) {
        long closing = closedBy(traded, before);
        return before.turnover() + (closing == 0 ? 0 : turnoverOf((double) (before.size() + closing) / before.size()));
    }

    private static long turnoverOf(double shareLeft) {
        return Math.round(TURNOVER_UNITS * Math.min(ALL_CLOSED, -StrictMath.log(shareLeft)));
    }

    /** The part of the trade that closed size. */
    private static long closedBy(long traded, Basis before) {
        return traded > 0
                ? Math.min(traded, Math.max(0, -before.size()))
                : Math.max(traded, Math.min(0, -before.size()));
    }

    private long blend(long earlierMicros, long micros, long closing) {
        return earlierMicros + Math.round((double) (micros - earlierMicros) * closing / (closed + closing));
    }

    private static long averageMicros(long micros, long size) {
        return Sizes.eachMicros(Math.abs(micros), Math.abs(size));
    }

    private boolean closes(long traded) {
        return Long.signum(size) * Long.signum(traded) < 0;
    }

    /** The product can be too large for a long. Floating point rounds the same way on every replica. */
    private long shareMicros(long part) {
        return Math.round((double) basisMicros * part / size);
    }

    private Cost at(long newTurnover) {
        return new Cost(size, basisMicros, boughtMicros, soldMicros, closed, newTurnover);
    }

    /** Taking out a trade that has partly been closed could leave an average that is no price, so it is kept from 0 to 1. */
    private Cost holding(long held, long micros) {
        long wholeMicros = Sizes.valueMicros(Dollars.ONE, held);
        return new Cost(
                held,
                Math.max(Math.min(0, wholeMicros), Math.min(Math.max(0, wholeMicros), micros)),
                boughtMicros,
                soldMicros,
                closed,
                turnover);
    }
}
