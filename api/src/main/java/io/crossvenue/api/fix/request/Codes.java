package io.crossvenue.api.fix.request;

import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;

/** FIX 4.4's characters for an order's terms. */
public final class Codes {
    static final char LIMIT = '2';
    static final char STOP_LIMIT = '4';

    static final String SIDES = "123456789ABCDEFG";
    static final String ORDER_TYPES = "123456789ABCDEFGHIJKLMP";
    static final String TIMES_IN_FORCE = "01234567";

    private Codes() {}

    public static char orderType(Terms terms) {
        return terms.options().extra().stopPrice() == 0 ? LIMIT : STOP_LIMIT;
    }

    public static char of(Side side) {
        return switch (side) {
            case BUY -> '1';
            case SELL -> '2';
        };
    }

    public static char of(TimeInForce timeInForce) {
        return switch (timeInForce) {
            case GTC -> '1';
            case IOC -> '3';
            case GTD -> '6';
        };
    }
}
