package io.crossvenue.core.market;

import io.crossvenue.core.order.Side;

/**
 * Other firms' best price of YES on one side, before fees. The true one lies from {@code sure} to {@code possible}. A
 * price of 0 is none.
 *
 * @param sure the best at which another firm surely has size
 * @param likely the best by the feeds and the desk's records, as they stand
 * @param possible the best at which another firm may have size
 */
public record BestPrice(int sure, int likely, int possible) {
    public static final BestPrice NONE = new BestPrice(0, 0, 0);

    /** Whether the true price may differ from {@link #sure}. */
    public boolean inDoubt() {
        return possible != sure;
    }

    /** The best over two books. */
    public BestPrice or(BestPrice other, Side maker) {
        return new BestPrice(
                better(maker, sure, other.sure),
                better(maker, likely, other.likely),
                better(maker, possible, other.possible));
    }

    /** The higher of two bids, or the lower of two offers. */
    public static int better(Side maker, int one, int other) {
        return one == 0 || (other != 0 && maker.cost(other - one) > 0) ? other : one;
    }
}
