package io.crossvenue.core.order;

import java.util.List;

/**
 * At which versions an order was entered, amended, paused and asked to cancel. Its trades and its end carry their own, so
 * any later state shows what happened in which order. It is stored, so components are only ever added, at the end.
 *
 * @param firstVersion 0 for an order that was entered before timelines were kept, which has no steps
 * @param steps oldest first, without {@link OrderStep#first} and those of trimmed amendments under which nothing traded
 * @param cancelId the trader's id for its request to cancel; empty if it gave none
 */
public record Timeline(long firstVersion, List<OrderStep> steps, String cancelId) {
    public static final Timeline NONE = from(0);

    public static Timeline from(long firstVersion) {
        return new Timeline(firstVersion, List.of(), "");
    }

    /** For an order that has kept none: one that begins with a single step to where it stands. */
    public static Timeline begunFor(Order order) {
        OrderStep now = OrderStep.first(order).towards(order, order.version());
        return new Timeline(1, now == null ? List.of() : List.of(now), order.timeline().cancelId);
    }

    public boolean kept() {
        return firstVersion != 0;
    }

    /** How many amendments are known to have taken effect. */
    public int replaced() {
        return steps.isEmpty() ? 0 : steps.get(steps.size() - 1).replaced();
    }

    public Timeline withCancelId(String id) {
        return new Timeline(firstVersion, steps, id);
    }

    /** The order, with a step for its newest version if that needs one. */
    public static Order extend(Order order) {
        Timeline old = order.timeline();
        int count = old.steps.size();
        OrderStep next =
                old.kept() && !uneventful(order) ? stepAfter(order, count).towards(order, order.version()) : null;
        if (next == null) {
            return order;
        }
        boolean replaces = count > 0 && overtakes(next, stepAfter(order, count), stepAfter(order, count - 1), order);
        List<OrderStep> kept = replaces ? old.steps.subList(0, count - 1) : old.steps;
        return order.with(new Timeline(old.firstVersion, GrowingList.plus(kept, next), old.cancelId));
    }

    /** True of most orders for all their lives, and then no step need be made to find that it stands as it did. */
    private static boolean uneventful(Order order) {
        return order.timeline().steps.isEmpty()
                && order.amendments().isEmpty()
                && order.timeline().cancelId.isEmpty()
                && order.status() != Status.PAUSED
                && order.stop() != Stop.TRADER
                && order.stop() != Stop.OPERATOR;
    }

    /** An order can pause and go on any number of times, so only the last of a run with no trade in it is kept. */
    private static boolean overtakes(OrderStep next, OrderStep last, OrderStep before, Order order) {
        List<Fill> fills = order.fills();
        List<Correction> corrections = order.corrections();
        return next.sameButForPause(last)
                && last.sameButForPause(before)
                && (fills.isEmpty() || fills.get(fills.size() - 1).version() < last.version())
                && (corrections.isEmpty()
                        || corrections.get(corrections.size() - 1).trade().version() < last.version());
    }

    private static OrderStep stepAfter(Order order, int steps) {
        return steps == 0 ? OrderStep.first(order) : order.timeline().steps.get(steps - 1);
    }
}
