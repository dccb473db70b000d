package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.gateway.VenueExpiry;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.ChildEffects;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Intent;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.plan.Offer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Carries out the steps of an order's plan. It is the one place that proposes a child. */
record PlanRunner(
        Proposals proposals,
        Liquidity liquidity,
        OrderScheduler scheduler,
        Waits waits,
        Holds holds,
        Refills refills,
        SteppingAside aside,
        ReservedPrices reserved,
        ChildRecalls recalls,
        ChildEffects effects,
        ChildAllowance allowance,
        Time time,
        Consumer<RoutingEvent> events) {
    /** A refusal may pass with the moment, as when a fee changes between a plan and its entry. */
    private static final int REFUSED_INTENTS_MAX = 4;

    /** Returns the waits that are left to begin. */
    List<PlanStep.Wait> carryOut(Order order, OrderWork work, List<PlanStep> plan) {
        List<PlanStep.Wait> waiting = new ArrayList<>(0);
        boolean slow = false;
        for (int i = 0; i < plan.size() && !slow; i++) {
            slow = takesLong(plan.get(i));
        }
        if (slow && work.market == null) {
            work.market = new RunningPrice(liquidity, order);
        } else if (!slow && !order.terms().immediate()) {
            work.market = null;
        }
        for (PlanStep step : plan) {
            if (step instanceof PlanStep.Take take) {
                take(order, work, take);
            } else if (step instanceof PlanStep.Rest rest) {
                rest(order, work, rest);
            } else if (step instanceof PlanStep.Recall recall) {
                PlanStep.Wait wait = recall.then();
                aside.ask(order, recall, wait == null ? null : waits.block(order, work, wait));
            } else if (step instanceof PlanStep.Wait wait) {
                waiting.add(wait);
            } else if (step instanceof PlanStep.Unplaced unplaced) {
                holds.unplaced(order, work, unplaced.why());
            } else {
                refills.endedShort(order, work.ageNs(time.nowNs()));
                proposals.propose(new OrderEdit.StopOrder(order.number(), ((PlanStep.End) step).why(), ""));
            }
        }
        return waiting;
    }

    private boolean takesLong(PlanStep step) {
        return step instanceof PlanStep.Take take
                ? PayForSpeed.slow(liquidity.gateway(take.leg().book()).timing().roundTripNs(0.5), 0)
                : step instanceof PlanStep.Wait wait && !wait.wanted().isEmpty();
    }

    private void take(Order order, OrderWork work, PlanStep.Take take) {
        Offer leg = take.leg();
        Child child = send(order, work, leg.book(), take.price(), leg.size(), false, take.paidForSpeedMicros());
        if (child != null) {
            liquidity.reserveForChild(child.id(), order, leg);
            refills.claimed(order, work, leg);
            work.bites.sent(child, leg, order.terms());
            if (take.paidForSpeedMicros() > 0) {
                liquidity
                        .books(order)
                        .forEach(book -> liquidity.gateway(book).timing().paidAround());
            }
        }
    }

    private void rest(Order order, OrderWork work, PlanStep.Rest rest) {
        Child child = send(order, work, rest.book(), rest.price(), rest.size(), true, 0);
        if (child != null) {
            holds.rested(order);
            reserved.rested(order, work, child);
            if (recalls.noneComingBack(order)) {
                work.amendmentChildren = 0;
            }
        }
    }

    private @Nullable Child send(
            Order order, OrderWork work, Book book, int price, long size, boolean rests, long paidForSpeedMicros) {
        if (proposals.order(order.number()).atChildCap()) {
            return null;
        }
        Gateway gateway = liquidity.gateway(book);
        long sendForNs = work.time(order, time).sendForNs();
        VenueExpiry.ChildEnd end = gateway.expiry().endOf(order, rests, sendForNs);
        if (end == null) {
            scheduler.later(order, work, Routing.RETRY_NS);
            return null;
        }
        int tick = liquidity.rules(book).tick();
        int worstEach = order.terms().inDollars()
                ? Spending.worst(liquidity, book, order.terms()).each(price, size)
                : 0;
        try {
            proposals.propose(new Command.Route(
                    order.number(),
                    new Intent(
                            book.listing(),
                            price,
                            size,
                            rests,
                            end.lastEntryMicros(),
                            tick,
                            gateway.fence(book.listing().symbol(), rests),
                            end.expireMicros(),
                            false,
                            0,
                            gateway.terms().finality().stored(),
                            paidForSpeedMicros,
                            worstEach)));
        } catch (Refusal bug) {
            events.accept(RoutingEvent.INTENT_REFUSED);
            if (++work.intentsRefused == REFUSED_INTENTS_MAX) {
                scheduler.stopFailed(
                        order, work, "it is cancelled; the ledger refused its child because " + bug.detail());
            }
            scheduler.later(order, work, Gateway.STUCK_NS);
            return null;
        }
        work.intentsRefused = 0;
        Order routed = proposals.order(order.number());
        Child child = routed.children().get(routed.children().size() - 1);
        gateway.proposed(routed, child, end);
        effects.proposed(routed, child);
        allowance.routed(routed);
        work.backFromMove = false;
        work.backoff.sending(book.venue(), time.nowNs());
        if (work.amendmentChildren > 0) {
            work.amendmentChildren--;
            proposals.propose(new OrderEdit.RaiseChildCap(order.number(), ""));
        }
        // Another try proves nothing, so that hold lasts until a venue has taken a child.
        if (routed.hold() != Hold.VENUES_REJECTING) {
            holds.release(routed, work);
        }
        return child;
    }
}
