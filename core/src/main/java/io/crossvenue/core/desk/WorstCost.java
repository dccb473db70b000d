package io.crossvenue.core.desk;

import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.order.Listing;
import io.crossvenue.core.order.Terms;

/**
 * The most that a buying child which takes can cost for each contract, with fees, however it is cut into fills. That is the
 * tightest limit under which {@link WorstFill} admits it. Stricter rules never give a lower cost, so the ledger admits
 * whatever a leader has found affordable.
 *
 * @param onTicks as {@link WorstFill#onTicks}
 */
public record WorstCost(ListingRules rules, Listing listing, Terms terms, boolean onTicks) {
    /** Both prices are of the order's outcome. The result is never over the order's limit, which binds every child anyway. */
    public int each(int price, long size) {
        int least = Math.min(price, terms.limit());
        int most = terms.limit();
        // The smallest fill nearly always pays most, and then two tries settle it.
        FeeSchedule fee = rules.expectedFee();
        long step = rules.sizeStep();
        long feeMicros = fee.feeMicros(fee.taker(), terms.outcome().price(price, listing.outcome()), step);
        int likely = (int) Math.max(least, Math.min(most, price - Math.floorDiv(-feeMicros, step)));
        for (int tries = 0; least < most; tries++) {
            int limit =
                    tries < 2 && likely - tries >= least && likely - tries < most ? likely - tries : (least + most) / 2;
            if (admits(limit, price, size)) {
                most = limit;
            } else {
                least = limit + 1;
            }
        }
        return most;
    }

    private boolean admits(int limit, int price, long size) {
        Terms tighter = terms.with(size, limit);
        WorstFill worst = onTicks ? WorstFill.onTicks(rules, listing, tighter) : new WorstFill(rules, listing, tighter);
        return worst.sizeAt(price, false, size) == size;
    }
}
