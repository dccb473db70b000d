package io.crossvenue.core.lead.routing;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.lead.jobs.LeaderListener;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Plans an order in its turn: earlier orders that could use the same size or message are decided for first. */
final class OldestFirst {
    private final OrderPlanner planner;
    private final MarketSurvey survey;
    private final OrderScheduler scheduler;
    private final WaitingOrders queued;
    private final Crowds crowds;
    private final PatientOrders patient;
    private final LeaderListener listener;
    private final LongConsumer decideNow;

    private @Nullable Set<Long> servedInTurn;

    OldestFirst(
            OrderPlanner planner,
            MarketSurvey survey,
            OrderScheduler scheduler,
            WaitingOrders queued,
            Crowds crowds,
            PatientOrders patient,
            LeaderListener listener,
            LongConsumer decideNow) {
        this.planner = planner;
        this.survey = survey;
        this.scheduler = scheduler;
        this.queued = queued;
        this.crowds = crowds;
        this.patient = patient;
        this.listener = listener;
        this.decideNow = decideNow;
    }

    /** Serves any crowd ahead of a new order, and returns whether that leaves it nothing. */
    boolean crowdLeavesNothing(Taker arriving) {
        return inTurn(served -> crowdLeavesNothing(arriving, served));
    }

    /** No order takes size or a message that an earlier one waits for. Each such order is served first, and then this one is planned again. */
    List<PlanStep> planInTurn(Order order, OrderWork work, long size, boolean hadItsTurn) {
        return inTurn(served -> planAfter(served, order, work, size, hadItsTurn));
    }

    /** An order that leaves its size would otherwise be served again for each order behind it, and for theirs in turn. */
    private <T> T inTurn(Function<Set<Long>, T> work) {
        Set<Long> outer = servedInTurn;
        servedInTurn = outer == null ? new HashSet<>(0) : outer;
        try {
            return work.apply(servedInTurn);
        } finally {
            servedInTurn = outer;
        }
    }

    /** Serves the order's crowd while there is free size for it. Returns whether that leaves the order nothing. */
    private boolean crowdLeavesNothing(Taker taker, Set<Long> served) {
        SideQueue crowd = crowds.sparingPlans(taker);
        while (crowd != null && crowd.anyFreeWithin(taker.terms())) {
            long earlier = queued.nextBefore(taker, served);
            if (earlier == SideQueue.NOBODY) {
                return false;
            }
            serve(earlier, served);
        }
        return crowd != null;
    }

    private void serve(long earlier, Set<Long> served) {
        served.add(earlier);
        decideNow.accept(earlier);
    }

    private List<PlanStep> planAfter(Set<Long> served, Order order, OrderWork work, long size, boolean hadItsTurn) {
        Taker taker = scheduler.taker(order, work, size);
        if (work.arrival != null
                ? work.arrival.skipped
                : !work.waiting.needsPlan && crowdLeavesNothing(taker, served)) {
            return plan(order, work, () -> planner.withoutPlan(order, taker));
        }
        boolean patientServed = hadItsTurn;
        while (true) {
            List<PlanStep> plan = plan(order, work, () -> planner.plan(order, taker));
            listener.count(RoutingEvent.ORDER_PLANNED);
            long earlier = SideQueue.NOBODY;
            long bestCost = Long.MAX_VALUE;
            for (PlanStep step : plan) {
                for (Offer leg : taken(step)) {
                    earlier = Math.min(earlier, queued.firstBefore(order, leg, served));
                    bestCost = Math.min(
                            bestCost,
                            order.terms().side().cost(leg.levels().get(0).netMicros()));
                }
            }
            if (earlier != SideQueue.NOBODY) {
                // All that free size can serve go now, so that this order is not planned again after each.
                for (; earlier != SideQueue.NOBODY; earlier = queued.nextBefore(taker, served)) {
                    serve(earlier, served);
                }
            } else if (!giveUpMessages(order, plan, served)) {
                if (bestCost == Long.MAX_VALUE
                        || patientServed
                        || !patient.serveBefore(order, ofYes(order.terms(), bestCost))) {
                    return plan;
                }
                patientServed = true;
            }
            if (work.arrival != null) {
                work.arrival = survey.plan(order.key().trader(), order.key().contract(), order.terms());
            }
        }
    }

    /**
     * Serves the earlier orders that wait for the venues which the plan takes from, while those have messages. A child
     * that went ahead of them could also trade the size that they hold. Returns whether it served any.
     */
    private boolean giveUpMessages(Order order, List<PlanStep> plan, Set<Long> served) {
        int before = served.size();
        for (int i = 0; i < plan.size(); i++) {
            if (plan.get(i) instanceof PlanStep.Take take) {
                long earlier;
                while ((earlier = queued.firstForMessage(order, take.leg(), served)) != SideQueue.NOBODY) {
                    serve(earlier, served);
                }
            }
        }
        return served.size() > before;
    }

    /** A plan changes nothing, so one that fails harms no other order. */
    private List<PlanStep> plan(Order order, OrderWork work, Supplier<List<PlanStep>> planning) {
        try {
            return planning.get();
        } catch (RuntimeException failure) {
            listener.planFailed(order, failure);
            scheduler.stopFailed(order, work, "it is cancelled");
            return List.of();
        }
    }

    /** Turns a cost in the order's outcome into one of YES. Each is equally far from the limit. */
    private static long ofYes(Terms terms, long costMicros) {
        return costMicros
                + (terms.yesSide().cost(terms.yesLimit()) - terms.side().cost(terms.limit()))
                        * Dollars.MICROS_PER_PRICE_UNIT;
    }

    /** The size that a step puts out of earlier orders' reach. */
    private static List<Offer> taken(PlanStep step) {
        if (step instanceof PlanStep.Take take) {
            return List.of(take.leg());
        }
        return step instanceof PlanStep.Recall recall && recall.then() != null
                ? recall.then().held()
                : List.of();
    }
}
