package io.crossvenue.core.order;

/** Which way an order trades. */
public enum Side {
    BUY,
    SELL;

    public Side opposite() {
        return this == BUY ? SELL : BUY;
    }

    /** A price or an amount as a cost to this side, so that less is better for both. It is its own inverse. */
    public long cost(long amount) {
        return this == BUY ? amount : -amount;
    }
}
