package io.crossvenue.api.http;

import io.crossvenue.api.json.OrderParts;
import io.crossvenue.core.order.Order;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * What a stream of small updates has already written of each open order. It starts empty on each connection, so a client
 * that resumes gets all of an order's trades once more, and can miss none.
 */
final class SmallUpdates {
    /** By id, for the open orders that have traded. */
    private final Map<String, Written> written = new HashMap<>();

    private record Written(int fills, int corrections) {
        static final Written NONE = new Written(0, 0);
    }

    /** What to write of this state of the order. From now on that counts as written. */
    OrderParts next(Order order) {
        Written now = new Written(order.fills().size(), order.corrections().size());
        Written before =
                order.isFinal() || now.equals(Written.NONE) ? written.remove(order.id()) : written.put(order.id(), now);
        before = Objects.requireNonNullElse(before, Written.NONE);
        return OrderParts.small(order, before.fills, before.corrections);
    }
}
