package io.crossvenue.core.ledger;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.order.Side;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Running totals of the unsettled children of one trader's open orders, so that no close has to visit those orders. */
final class UnsettledChildren {
    private final Map<PositionSide, Map<String, Total>> totals = new HashMap<>();

    /** The numbers of the ordinary orders that have a resting child. */
    private final Map<PositionSide, SortedSet<Long>> resting = new HashMap<>();

    private record PositionSide(PositionKey position, Side yesSide) {
        static PositionSide of(Order order) {
            return new PositionSide(PositionKey.of(order), order.terms().yesSide());
        }
    }

    /**
     * @param size what the children may yet add to the position
     * @param taking how many of them do not rest
     * @param closing how many belong to reduce-only orders, and have not ended
     * @param closingNet how many of those may not take the net position past flat
     */
    record Total(int children, long size, int taking, int closing, int closingNet) {
        private @Nullable Total plus(Total more) {
            return children + more.children == 0
                    ? null
                    : new Total(
                            children + more.children,
                            size + more.size,
                            taking + more.taking,
                            closing + more.closing,
                            closingNet + more.closingNet);
        }
    }

    /** It is good until the next change. */
    Map<String, Total> byVenue(PositionKey position, Side yesSide) {
        return totals.getOrDefault(new PositionSide(position, yesSide), Map.of());
    }

    /** It is good until the next change. */
    SortedSet<Long> resting(PositionKey position, Side yesSide) {
        return resting.getOrDefault(new PositionSide(position, yesSide), Collections.emptySortedSet());
    }

    boolean isEmpty() {
        return totals.isEmpty();
    }

    void put(@Nullable Order old, Order order) {
        if (old != null) {
            count(old, -1);
        }
        count(order, 1);
        boolean rests = rests(order);
        if (rests != (old != null && rests(old))) {
            SortedSet<Long> numbers = resting.computeIfAbsent(PositionSide.of(order), first -> new TreeSet<>());
            if (rests) {
                numbers.add(order.number());
            } else if (numbers.remove(order.number()) && numbers.isEmpty()) {
                resting.remove(PositionSide.of(order));
            }
        }
    }

    private static boolean rests(Order order) {
        return !order.terms().immediate()
                && !order.terms().options().reduceOnly()
                && !order.isFinal()
                && order.unsettledChildren().stream()
                        .anyMatch(child -> child.intent().resting());
    }

    private void count(Order order, int sign) {
        if (order.isFinal() || order.unsettledChildren().isEmpty()) {
            return;
        }
        PositionSide where = PositionSide.of(order);
        Map<String, Total> byVenue = totals.computeIfAbsent(where, first -> new HashMap<>());
        for (Child child : order.unsettledChildren()) {
            boolean closing =
                    order.terms().options().reduceOnly() && !child.state().ended();
            Total its = new Total(
                    sign,
                    sign * (child.reserved() - child.itemised()),
                    child.intent().resting() ? 0 : sign,
                    closing ? sign : 0,
                    closing && !order.terms().closesOnePart() ? sign : 0);
            byVenue.merge(child.venue(), its, Total::plus);
        }
        if (byVenue.isEmpty()) {
            totals.remove(where);
        }
    }
}
