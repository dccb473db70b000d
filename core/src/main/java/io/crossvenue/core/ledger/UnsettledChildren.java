package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.order.Side;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Running totals of the unsettled children of one trader's open orders, so that no close has to visit those orders. */
final class UnsettledChildren {
    private final Map<PositionSide, Map<String, Total>> totals = new HashMap<>();

    private record PositionSide(PositionKey position, Side yesSide) {}

    /**
     * @param size what the children may yet add to the position
     * @param taking how many of them do not rest
     * @param closing how many belong to reduce-only orders, and have not ended
     */
    record Total(int children, long size, int taking, int closing) {
        private @Nullable Total plus(Total more) {
            return children + more.children == 0
                    ? null
                    : new Total(
                            children + more.children, size + more.size, taking + more.taking, closing + more.closing);
        }
    }

    /** It is good until the next change. */
    Map<String, Total> byVenue(PositionKey position, Side yesSide) {
        return totals.getOrDefault(new PositionSide(position, yesSide), Map.of());
    }

    boolean isEmpty() {
        return totals.isEmpty();
    }

    void put(@Nullable Order old, Order order) {
        if (old != null) {
            count(old, -1);
        }
        count(order, 1);
    }

    private void count(Order order, int sign) {
        if (order.isFinal() || order.unsettledChildren().isEmpty()) {
            return;
        }
        PositionSide where =
                new PositionSide(PositionKey.of(order), order.terms().yesSide());
        Map<String, Total> byVenue = totals.computeIfAbsent(where, first -> new HashMap<>());
        for (Child child : order.unsettledChildren()) {
            boolean closing =
                    order.terms().options().reduceOnly() && !child.state().ended();
            Total its = new Total(
                    sign,
                    sign * (child.reserved() - child.itemised()),
                    child.intent().resting() ? 0 : sign,
                    closing ? sign : 0);
            byVenue.merge(child.venue(), its, Total::plus);
        }
        if (byVenue.isEmpty()) {
            totals.remove(where);
        }
    }
}
