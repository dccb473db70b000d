package io.crossvenue.core.order;

import io.crossvenue.core.money.Dollars;

/** The two halves of a contract. Buying one at p is selling the other at 1 − p. */
public enum Outcome {
    YES,
    NO;

    /** Turns a side in this outcome into the side in the other one named. */
    public Side side(Side side, Outcome in) {
        return this == in ? side : side.opposite();
    }

    /** Turns a price of this outcome into the price of the other one named. */
    public int price(int price, Outcome in) {
        return this == in ? price : Dollars.ONE - price;
    }
}
