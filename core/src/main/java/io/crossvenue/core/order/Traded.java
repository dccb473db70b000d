package io.crossvenue.core.order;

import io.crossvenue.core.money.Dollars;
import java.util.List;

/**
 * The totals of some fills.
 *
 * @param averageNetMicros what a contract cost or brought, net of fees, to the nearest millionth. 0 if the size is.
 */
public record Traded(long size, long feesMicros, long averageNetMicros) {
    static Traded of(Side side, List<Fill> fills) {
        long size = 0;
        long fees = 0;
        long gross = 0;
        for (Fill fill : fills) {
            size += fill.size();
            fees += fill.feeMicros();
            gross += fill.price() * fill.size() * Dollars.MICROS_PER_PRICE_UNIT;
        }
        return new Traded(size, fees, size == 0 ? 0 : Math.floorDiv(gross + side.cost(fees) + size / 2, size));
    }
}
