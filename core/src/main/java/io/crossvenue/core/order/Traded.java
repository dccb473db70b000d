package io.crossvenue.core.order;

import io.crossvenue.core.money.Sizes;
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
            gross += Sizes.valueMicros(fill.price(), fill.size());
        }
        return new Traded(size, fees, size == 0 ? 0 : Sizes.eachMicros(gross + side.cost(fees), size));
    }
}
