package io.crossvenue.core.lead.routing;

import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Availability;
import io.crossvenue.core.lead.jobs.LeaderListener;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.ledger.RiskCheck;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Fetches resting children back: for an amendment, to rest at a better price, or because they may not stay. Safety
 * rule 5: this only cancels. The size is routed again when the confirmation has freed it.
 */
public record ChildRecalls(
        Proposals proposals,
        LeaderListener listener,
        Liquidity liquidity,
        OrderScheduler scheduler,
        RestingPlacement resting,
        ReservedPrices reserved,
        HeldBackOrders heldBack,
        Time time) {

    /** A child rests this long before it is moved to a better price, and as long again for each so many before it. */
    private static final long DWELL_MICROS = 500_000;

    private static final int CHILDREN_PER_DWELL = 20;
    private static final long DWELL_MICROS_MAX = 5_000_000;
    /** How long free size waits for a child that an amendment has recalled. */
    public static final long REGROUP_MICROS = 100_000;

    /** Puts the order's amendment in force, or else reduces or fetches back the children that would break it, and no others. */
    public void amend(Order order, Terms wanted) {
        List<Child> unsettled = order.unsettledChildren();
        boolean timid = wanted.side().cost(wanted.limit() - order.terms().limit()) < 0;
        List<Child> breaking = unsettled.stream()
                .filter(child -> timid && !keepsLimit(order, wanted, child))
                .toList();
        if (breaking.isEmpty() && proposals.propose(new OrderEdit.EnactAmendment(order.number()))) {
            return;
        }
        long excess = order.reserved() - wanted.size();
        List<Child> staying = new ArrayList<>();
        for (Child child : unsettled) {
            if (rests(child) && breaking.contains(child)) {
                liquidity.gateway(child).cancel(child.id());
            }
            if (comingBack(child)) {
                excess -= child.atRisk();
            } else if (rests(child)) {
                staying.add(0, child);
                excess -= child.intent().size() - sizeToBe(child);
            }
        }
        // The newest has the least of a place to lose, but one whose venue cannot cancel now comes last.
        staying.sort(Comparator.comparing(child -> !answers(order, child)));
        for (int i = 0; i < staying.size() && excess > 0; i++) {
            Child child = staying.get(i);
            long size = sizeToBe(child);
            if (mayReduce(order, wanted, child, size - excess)) {
                liquidity.gateway(child).reductions().ask(child.id(), size - excess);
                return;
            }
            liquidity.gateway(child).cancel(child.id());
            excess -= size - child.filled();
        }
    }

    /** The ledger judges by the desk's terms alone, and the planner by the venue's too. */
    private boolean keepsLimit(Order order, Terms wanted, Child child) {
        return resting.keepsLimit(order, wanted, child)
                && RiskCheck.keepsLimit(
                        proposals.ledger().desk(),
                        order.key().contract(),
                        wanted,
                        child.intent(),
                        proposals.atMicros(),
                        false);
    }

    private long sizeToBe(Child child) {
        return liquidity.gateway(child).reductions().sizeOf(child);
    }

    /** A child of a held order may already have been reduced by entries that are lost, and only its venue's list can show that. */
    private boolean mayReduce(Order order, Terms wanted, Child child, long size) {
        return child.state() == ChildState.WORKING
                && size > child.filled()
                && liquidity.gateway(child).reductions().possible()
                && answers(order, child)
                && !held(order)
                && resting.keepsLimit(order, wanted, child.with(child.intent().sized(size, 0)));
    }

    /** Checks a standing order's children against its own state and the desk's. */
    public void tend(Order order, OrderWork work) {
        boolean leaving = false;
        for (Child child : order.unsettledChildren()) {
            if (rests(child) && !comingBack(child)) {
                if (order.stop() == Stop.EXPIRY && child.intent().expiresInTime()) {
                    liquidity.gateway(child).expire(child.id());
                } else if (order.stop() != null
                        || Hold.withdraws(order.hold(), child.intent())
                        || (!child.intent().expiresInTime()
                                && liquidity.gateway(child).expiry().cancelDue(order))) {
                    liquidity.gateway(child).cancel(child.id());
                } else if (child.intent().askedSize() != 0
                        && sizeToBe(child) == child.intent().size()) {
                    recall(order, child, "comes back, since an earlier leader's reduction of it is unconfirmed");
                } else if (resting.outlawed(order, child)) {
                    recall(order, child, resting.throughMarket(order, child) ? "backs away from the other side" : "");
                } else if (child.state() == ChildState.WORKING && order.amending() == null && !held(order)) {
                    improve(order, work, child);
                }
            }
            leaving |= comingBack(child);
        }

        reserved.tend(order, work, leaving);
    }

    /** Whether a move or an amendment has just recalled a child, whose size is better used in one piece with the free size. */
    public boolean regrouping(Order order, OrderWork work) {
        boolean amended = Math.abs(proposals.atMicros() - work.amendedAtMicros) < REGROUP_MICROS;
        return (amended || work.move != null) && !noneComingBack(order);
    }

    public boolean noneComingBack(Order order) {
        for (Child child : order.unsettledChildren()) {
            if (comingBack(child)) {
                return false;
            }
        }
        return true;
    }

    /**
     * Looks at a post-only order after the other side has changed. Returns false if that is short of its limit, and so
     * of every more timid order's.
     */
    public boolean guard(Order order) {
        Side side = order.terms().yesSide();
        if (side.cost(order.terms().yesLimit())
                <= liquidity.shortOfMarket(order.key().contract(), side, book -> true)) {
            return false;
        }
        if (order.unsettledChildren().stream()
                .anyMatch(child -> rests(child) && !comingBack(child) && resting.throughMarket(order, child))) {
            scheduler.now(order.number());
        }
        return true;
    }

    /** How far the open order's nearest child rests behind its venue's best price. It is 0 if the order has size to place. */
    public int distance(Order order) {
        Side side = order.terms().yesSide();
        long nearest = order.toRest() > 0 ? 0 : Dollars.ONE;
        for (Child child : order.unsettledChildren()) {
            Book book = rests(child) ? liquidity.bookOf(order, child) : null;
            if (book != null) {
                Ladder queue = book.side(side);
                int price = Liquidity.ownChild(order, child).price();
                nearest = Math.min(nearest, queue.depth() == 0 ? 0 : side.cost(queue.price(0) - price));
            }
        }
        return (int) nearest;
    }

    /** Whether each of the order's open children is being cancelled at a venue that could take many more messages. */
    public boolean cancelledWithRoomToSpare(long number) {
        Order order = proposals.ledger().orders().byNumber(number);
        return order != null
                && order.unsettledChildren().stream()
                        .allMatch(child -> child.state().ended()
                                || (comingBack(child)
                                        && liquidity.gateway(child).hasRoomToSpare()));
    }

    private void improve(Order order, OrderWork work, Child child) {
        RestingPlacement.Price price = resting.price(order, child, book -> scheduler.usable(order, work, book));

        boolean amended = child.createdAtMicros() <= work.amendedAtMicros && work.amendmentChildren > 0;
        int ownDoing = Math.max(0, order.childCount() - order.amendmentCount());
        if (price == RestingPlacement.Price.AT_LIMIT || !RestingPlacement.hasChildToSpare(order)) {
            return;
        }
        long ageMicros = Math.abs(proposals.atMicros() - child.createdAtMicros());
        long dwellMicros = Math.min(DWELL_MICROS_MAX, DWELL_MICROS * (1 + ownDoing / CHILDREN_PER_DWELL));
        if (price == RestingPlacement.Price.BEHIND_DESK) {
            heldBack.add(order, child.venue());
        } else if (price == RestingPlacement.Price.HELD_BACK) {
            scheduler.later(order, work, HeldBackOrders.LOOK_NS);
        } else if (amended) {
            liquidity.gateway(child).cancel(child.id());
        } else if (ageMicros >= dwellMicros || reserved.shortOfReserved(order, work, child)) {
            recall(order, child, "comes back to rest nearer the limit");
        } else {
            scheduler.later(order, work, (dwellMicros - ageMicros) * 1_000);
        }
    }

    /** The order has not asked for this, so the child that takes its place spends none of the cap. */
    private void recall(Order order, Child child, String why) {
        proposals.propose(new OrderEdit.RaiseChildCap(order.number(), why.isEmpty() ? "" : child.id() + " " + why));
        liquidity.gateway(child).cancel(child.id());
    }

    boolean reachable(Order order, Child child) {
        return answers(order, child) && liquidity.gateway(child).availability() == Availability.READY;
    }

    private boolean answers(Order order, Child child) {
        Book book = liquidity.bookOf(order, child);
        return book != null
                && (!book.halted()
                        || liquidity
                                .gateway(child)
                                .takesCancelsInHalt(book.listing().symbol()))
                && liquidity.gateway(child).answers();
    }

    private static boolean rests(Child child) {
        return child.intent().resting() && !child.state().ended();
    }

    /** Its size could not be sent again, so its child stays where it is. */
    boolean held(Order order) {
        return proposals.ledger().history().holds(order) || listener.awaitsRenewal(order);
    }

    boolean comingBack(Child child) {
        return !child.state().ended() && liquidity.gateway(child).cancelling(child.id());
    }
}
