package io.crossvenue.core.execution;

import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Released;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Measures an order's fills against the price that it met: the best net price on arrival, or the one that triggered its stop. */
public record ArrivalCost(Order order, long priceMicros) {
    /** Null if no venue showed a price, or its stop has not triggered. */
    public static @Nullable ArrivalCost of(Order order) {
        if (order.terms().options().extra().stopPrice() != 0) {
            Released released = order.released();
            return released == null
                    ? null
                    : new ArrivalCost(order, released.triggerPrice() * Dollars.MICROS_PER_PRICE_UNIT);
        }
        List<Level> seen = order.arrival().seen();
        return seen.isEmpty() ? null : new ArrivalCost(order, seen.get(0).netMicros());
    }

    /** How much more the fill cost, or how much less it brought, net of its fee. */
    long micros(Fill fill) {
        long dearer = Sizes.valueMicros(fill.price(), fill.size()) - Sizes.totalMicros(priceMicros, fill.size());
        return order.terms().side().cost(dearer) + fill.feeMicros();
    }

    /** Of all the fills that stand after corrections. */
    public long totalMicros() {
        return order.netFills().stream().mapToLong(this::micros).sum();
    }
}
