package io.crossvenue.core.desk;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.List;

/**
 * Safety rule 7: a child is admitted by the worst fill that it could get. Fees round on each fill, so that may be a
 * piece of one or two contracts, and it may be at a better price than the child's own.
 */
public final class WorstFill {
    private final List<FeeSchedule> fees;
    private final int tick;
    private final Outcome ordered;
    private final Outcome listed;
    private final Side side;
    private final int limit;
    private final boolean postOnly;

    public WorstFill(ListingRules rules, Listing listing, Terms terms) {
        fees = rules.possibleFees();
        tick = rules.tick();
        postOnly = terms.options().postOnly();
        ordered = terms.outcome();
        listed = listing.outcome();
        side = ordered.side(terms.side(), listed);
        limit = ordered.price(terms.limit(), listed);
    }

    public boolean admits(Intent intent) {
        return sizeAt(intent.price(), intent.resting(), intent.size()) == intent.size();
    }

    /** The largest child, up to {@code wanted}, that cannot break the limit at this price of the order's outcome. */
    public long sizeAt(int price, boolean resting, long wanted) {
        int own = ordered.price(price, listed);
        long size = own % tick == 0 && tradable(own) ? wanted : 0;
        for (int i = 0; i < fees.size(); i++) {
            FeeSchedule fee = fees.get(i);
            if (resting) {
                size = fee.sizeWithin(fee.maker(), own, marginMicros(own), size);
            }
            if (resting && postOnly) {
                continue;
            }
            // Any other resting child can trade as a taker on arrival.
            long worst = fee.worstMicros(fee.taker());
            for (int at = own; size > 0 && tradable(at) && marginMicros(at) < worst; at = better(at)) {
                size = fee.sizeWithin(fee.taker(), at, marginMicros(at), size);
            }
        }
        return size;
    }

    /** The price nearest to {@code from}, and no worse for the trader, at which the whole size is admitted; else 0. */
    public int boldestPrice(int from, boolean resting, long size) {
        int start = ordered.price(from, listed);
        int onTick = (int) side.cost(Math.floorDiv(side.cost(start), tick) * (long) tick);
        for (int at = onTick; tradable(at); at = better(at)) {
            if (sizeAt(listed.price(at, ordered), resting, size) == size) {
                return listed.price(at, ordered);
            }
        }
        return 0;
    }

    private int better(int price) {
        return price - (int) side.cost(tick);
    }

    private long marginMicros(int price) {
        return side.cost(limit - price) * Dollars.MICROS_PER_PRICE_UNIT;
    }

    private static boolean tradable(int price) {
        return price > 0 && price < Dollars.ONE;
    }
}
