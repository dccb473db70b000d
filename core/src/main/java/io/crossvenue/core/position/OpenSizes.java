package io.crossvenue.core.position;

import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;

/** The YES that open orders have yet to trade. Reduce-only orders are counted apart, since a position caps what they can trade. */
public record OpenSizes(long buy, long sell, long closingBuy, long closingSell) {
    static final OpenSizes NONE = new OpenSizes(0, 0, 0, 0);

    /** So much of an order with these terms. */
    static OpenSizes of(Terms terms, long size) {
        long bought = terms.yesSide() == Side.BUY ? size : 0;
        return terms.options().reduceOnly()
                ? new OpenSizes(0, 0, bought, size - bought)
                : new OpenSizes(bought, size - bought, 0, 0);
    }

    public long all(Side side) {
        return (side == Side.BUY ? buy : sell) + closing(side);
    }

    public long closing(Side side) {
        return side == Side.BUY ? closingBuy : closingSell;
    }

    boolean isEmpty() {
        return (buy | sell | closingBuy | closingSell) == 0;
    }

    OpenSizes plus(OpenSizes other, int times) {
        return new OpenSizes(
                buy + times * other.buy,
                sell + times * other.sell,
                closingBuy + times * other.closingBuy,
                closingSell + times * other.closingSell);
    }
}
