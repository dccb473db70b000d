package io.crossvenue.core.lead;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.desk.Limits;
import io.crossvenue.core.ledger.Command;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Claims;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import io.crossvenue.core.settle.Availability;
import java.util.List;
import java.util.function.Consumer;

/**
 * Fetches resting children back: to take size elsewhere, to rest at a better price, or because they may not stay. Safety
 * rule 5: this only cancels. The size is routed again when the confirmation has freed it.
 */
final class ChildRecalls {
    /** A resting child gives up its place in the queue only for this share of its size or more. */
    private static final int MOVE_SHARE_DIVISOR = 20;

    private static final long LOOK_NS = 250 * Time.MILLIS;
    /** A child rests this long before it is moved to a better price, and as long again for each so many before it. */
    private static final long DWELL_MICROS = 500_000;

    private static final int CHILDREN_PER_DWELL = 20;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final OrderScheduler scheduler;
    private final RestingPlacement resting;
    private final SteppingAside aside;
    private final Time time;
    private final Consumer<RoutingEvent> events;

    ChildRecalls(
            Proposals proposals,
            Liquidity liquidity,
            OrderScheduler scheduler,
            RestingPlacement resting,
            SteppingAside aside,
            Time time,
            Consumer<RoutingEvent> events) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.scheduler = scheduler;
        this.resting = resting;
        this.aside = aside;
        this.time = time;
        this.events = events;
    }

    /** Checks a standing order's children against its own state and the desk's. */
    void tend(Order order, OrderWork work) {
        boolean leaving = false;
        for (Child child : order.children()) {
            if (child.intent().resting() && !child.state().ended()) {
                if (order.stop() != null || order.amending() != null || resting.outlawed(order, child)) {
                    liquidity.gateway(child).cancel(child.id());
                } else if (child.state() == ChildState.WORKING && !comingBack(child) && !held(order)) {
                    improve(order, work, child);
                }
                leaving |= comingBack(child);
            }
        }
        if (order.free() == 0 && !leaving) {
            endMove(order, work); // A child that was being moved has filled where it was.
        }
        long reservedNs = RestingPlacement.RESERVED_NS - (time.nowNs() - work.reservedSinceNs);
        if (work.reserved != null && order.stop() == null && reservedNs > 0) {
            scheduler.later(order, work, reservedNs);
        } else {
            resting.release(order, work);
        }
    }

    /**
     * Acts on size that has appeared for an order that waits for it. Returns false if there is none, in which case there
     * is none for a more timid order either.
     */
    boolean review(Order order) {
        Terms terms = order.terms();
        if (order.stop() != null
                || order.amending() != null
                || order.atChildCap()
                || held(order)
                || terms.options().postOnly()) {
            return true;
        }
        if (liquidity.books(order).stream()
                .noneMatch(
                        book -> liquidity.ready(book) && liquidity.offerBehindOwn(book, terms, terms.size()) != null)) {
            return !terms.options().venues().isEmpty();
        }
        if (order.free() > 0) {
            scheduler.now(order);
        } else if (order.children().stream().noneMatch(this::comingBack)) {
            move(order, scheduler.workOf(order));
        }
        return true;
    }

    /** Gives up the size that the order had claimed for a move. */
    void endMove(Order order, OrderWork work) {
        if (work.moving) {
            work.moving = false;
            Claims claims = liquidity.claims(order.key().contract());
            proposals.ledger().desk().venues().forEach(venue -> claims.release(venue.name(), order.id()));
        }
    }

    private void move(Order order, OrderWork work) {
        for (Child child : order.children()) {
            if (child.state() != ChildState.WORKING
                    || !child.intent().resting()
                    || liquidity.gateway(child).availability() != Availability.READY) {
                continue;
            }
            SteppingAside.Choice choice = aside.choose(
                    order,
                    work,
                    child.atRisk(),
                    book -> !reaches(order, child, book) && scheduler.usable(order, work, book));
            List<Offer> legs = Planner.split(choice.offers(), order.terms().side(), child.atRisk());
            if (!legs.isEmpty() && legs.stream().mapToLong(Offer::size).sum() * MOVE_SHARE_DIVISOR >= child.atRisk()) {
                events.accept(RoutingEvent.RESTING_CHILD_MOVED);
                // Without a claim every standing order would come back for the same size.
                work.moving = true;
                legs.forEach(leg -> liquidity.claim(order.id(), order, leg));
                liquidity.gateway(child).cancel(child.id());
                return;
            }
        }
    }

    private void improve(Order order, OrderWork work, Child child) {
        RestingPlacement.Price price = resting.price(order, child);
        int children = order.children().size();
        if (price == RestingPlacement.Price.AT_LIMIT || order.atChildCap() || children >= Limits.CHILDREN_MAX / 2) {
            return;
        }
        long ageMicros = Math.abs(proposals.atMicros() - child.createdAtMicros());
        if (price == RestingPlacement.Price.CAN_IMPROVE
                && ageMicros >= DWELL_MICROS * (1 + children / CHILDREN_PER_DWELL)) {
            proposals.propose(new Command.Spare(order.number(), child.id() + " comes back to rest nearer the limit"));
            liquidity.gateway(child).cancel(child.id());
        } else {
            scheduler.later(order, work, LOOK_NS);
        }
    }

    /** What a child's own venue shows within the child's price has traded with it, or soon will. */
    private static boolean reaches(Order order, Child child, Book book) {
        Side side = order.terms().yesSide();
        Ladder ladder = book.side(side.opposite());
        return book.venue().equals(child.venue())
                && ladder.depth() > 0
                && side.cost(ladder.price(0))
                        <= side.cost(Liquidity.ownChild(order, child).price());
    }

    /** Its size could not be sent again, so its child stays where it is. */
    private boolean held(Order order) {
        return proposals.ledger().history().holds(order);
    }

    private boolean comingBack(Child child) {
        return !child.state().ended() && liquidity.gateway(child).cancelling(child.id());
    }
}
