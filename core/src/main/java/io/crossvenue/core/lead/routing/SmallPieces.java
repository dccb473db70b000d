package io.crossvenue.core.lead.routing;

import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.plan.Offer;
import java.util.ArrayList;
import java.util.List;

/**
 * Size comes back in small pieces, and a child for each would be a tenth of all the desk's children. So an order that wants
 * far more holds such a piece for a moment, and one child then takes several. It holds only what comes back
 * to a level that it has emptied, and nothing that would delay its end.
 */
final class SmallPieces {
    /** A piece is small if the order lacks this many times as much. */
    private static final int DIVISOR = 5;

    private SmallPieces() {}

    /**
     * The plan's steps, with a wait in place of each child that would follow another too soon.
     *
     * @param gapNs the least time from a child to the next small one on its venue
     * @param staysNs how much longer the order goes on in any case
     */
    static List<PlanStep> gather(Order order, TakingPlan plan, long nowMicros, long gapNs, long staysNs) {
        long lacking = plan.choice.taker().size() - Offer.size(plan.legs());
        List<PlanStep> steps = new ArrayList<>(plan.steps);
        steps.replaceAll(step -> {
            if (step instanceof PlanStep.Take take
                    && take.leg().size() < lacking / DIVISOR
                    && take.leg().levels().stream().allMatch(plan.choice.taker().work().misses::hasEmptied)) {
                long leftNs = gapLeftNs(order, take.leg().venue(), nowMicros, gapNs);
                if (leftNs > 0 && leftNs < staysNs) {
                    return new PlanStep.Wait(PlanStep.Reason.GATHERING, take.leg(), leftNs);
                }
            }
            return step;
        });
        return steps;
    }

    private static long gapLeftNs(Order order, String venue, long nowMicros, long gapNs) {
        for (int i = order.children().size() - 1; i >= 0; i--) {
            Child child = order.children().get(i);
            long leftNs = gapNs - Math.abs(nowMicros - child.createdAtMicros()) * 1_000;
            if (leftNs <= 0 || (child.venue().equals(venue) && !child.intent().resting())) {
                return leftNs;
            }
        }
        return 0;
    }
}
