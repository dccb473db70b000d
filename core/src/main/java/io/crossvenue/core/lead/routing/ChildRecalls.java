package io.crossvenue.core.lead.routing;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Availability;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.ledger.OrderEdit;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Stop;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.plan.Planner;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Fetches resting children back: to take size elsewhere, to rest at a better price, or because they may not stay. Safety
 * rule 5: this only cancels. The size is routed again when the confirmation has freed it.
 */
public final class ChildRecalls {
    /** A resting child gives up its place in the queue only for this share of its size or more. */
    private static final int MOVE_SHARE_DIVISOR = 20;
    /** And for this share while many of its contract's orders are moving. */
    private static final int CROWD_SHARE_DIVISOR = 2;

    /** A child rests this long before it is moved to a better price, and as long again for each so many before it. */
    private static final long DWELL_MICROS = 500_000;

    private static final int CHILDREN_PER_DWELL = 20;
    private static final long DWELL_MICROS_MAX = 5_000_000;
    /** How long free size waits for a child that an amendment has recalled. */
    public static final long REGROUP_MICROS = 100_000;
    /** A move keeps its size from other orders for two round trips, and this much more for the cancel's commit. */
    private static final long MOVE_MARGIN_NS = 100 * Time.MILLIS;

    private final Proposals proposals;
    private final Liquidity liquidity;
    private final OrderScheduler scheduler;
    private final RestingPlacement resting;
    private final ReservedPrices reserved;
    private final HeldBackOrders heldBack;
    private final Offers offers;
    private final Colleagues colleagues;
    private final WaitingOrders queued;
    private final Time time;
    private final Consumer<RoutingEvent> events;

    /** The size that an order will take once its resting child is back, the limit that allowed it, and until when it is claimed. */
    record Move(List<Offer> legs, int limit, long untilNs) {}

    /** What came of offering the books' size to an order. */
    public enum Review {
        /** Nor is there anything for a more timid order. */
        NOTHING_OFFERED,
        /** The order could not take now, whatever the size. */
        NOT_ASKED,
        /** The size is not worth a child's place. */
        PASSED_OVER,
        /** A child is on its way back to take it. */
        MOVED,
        /** The order should be decided for. */
        HAS_FREE_SIZE
    }

    ChildRecalls(
            Proposals proposals,
            Liquidity liquidity,
            OrderScheduler scheduler,
            RestingPlacement resting,
            ReservedPrices reserved,
            HeldBackOrders heldBack,
            Offers offers,
            Colleagues colleagues,
            WaitingOrders queued,
            Time time,
            Consumer<RoutingEvent> events) {
        this.proposals = proposals;
        this.liquidity = liquidity;
        this.scheduler = scheduler;
        this.resting = resting;
        this.reserved = reserved;
        this.heldBack = heldBack;
        this.offers = offers;
        this.colleagues = colleagues;
        this.queued = queued;
        this.time = time;
        this.events = events;
    }

    /** Puts the order's amendment in force, or else reduces or fetches back the children that would break it, and no others. */
    public void amend(Order order, Terms wanted) {
        List<Child> unsettled = order.unsettledChildren();
        boolean timid = wanted.side().cost(wanted.limit() - order.terms().limit()) < 0;
        List<Child> breaking = unsettled.stream()
                .filter(child -> timid && !resting.keepsLimit(order, wanted, child))
                .toList();
        if (breaking.isEmpty() && proposals.propose(new OrderEdit.EnactAmendment(order.number()))) {
            return;
        }
        long excess = order.reserved() - wanted.size();
        List<Child> staying = new ArrayList<>();
        for (Child child : unsettled) {
            // If the size fits and no child seems to break the limit, the ledger has judged otherwise.
            if (rests(child)
                    && (breaking.contains(child) || (breaking.isEmpty() && order.reserved() <= wanted.size()))) {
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
        staying.sort(Comparator.comparing(child -> !reachable(order, child)));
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

    private long sizeToBe(Child child) {
        return liquidity.gateway(child).reductions().sizeOf(child);
    }

    /** A child of a held order may already have been reduced by entries that are lost, and only its venue's list can show that. */
    private boolean mayReduce(Order order, Terms wanted, Child child, long size) {
        return child.state() == ChildState.WORKING
                && size > child.filled()
                && liquidity.gateway(child).reductions().possible()
                && reachable(order, child)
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
        tendMove(order, work);
        reserved.tend(order, work, leaving);
    }

    /** Other orders pass a move's claim by, so it shrinks to what can still be taken, and ends if the cancel's answer is late. */
    private void tendMove(Order order, OrderWork work) {
        Move move = work.move;
        if (move == null) {
            return;
        }
        endMove(order, work);
        Terms wanted = Objects.requireNonNullElse(order.amending(), order.terms());
        long size = wanted.size() - order.reserved();
        for (Child child : order.unsettledChildren()) {
            size += comingBack(child) ? child.atRisk() : 0;
        }
        boolean timid = wanted.side().cost(wanted.limit() - move.limit) < 0;
        if (size > 0 && !timid && order.stop() == null && move.untilNs - time.nowNs() > 0) {
            claim(order, work, new Move(Planner.split(move.legs, wanted.side(), size), move.limit, move.untilNs));
        }
    }

    /** Without a claim, every standing order would come back for the same size. */
    private void claim(Order order, OrderWork work, Move move) {
        work.move = move;
        scheduler.later(order, work, move.untilNs - time.nowNs());
        move.legs.forEach(leg -> liquidity.holdWhileWaiting(order.id(), order, leg));
    }

    /** Whether an amendment has just recalled a child, whose size is better rested in one piece with the free size. */
    public boolean regrouping(Order order, OrderWork work) {
        return Math.abs(proposals.atMicros() - work.amendedAtMicros) < REGROUP_MICROS && !noneComingBack(order);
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

    /**
     * Acts on size that has appeared for an order that waits for it.
     *
     * @param sparing a child moves only if its venue has messages to spare, so that new orders get those that are left
     */
    public Review review(Order order, boolean sparing) {
        Terms terms = order.terms();
        if (!showsWithinLimit(order)) {
            return Review.NOTHING_OFFERED;
        }
        if (order.stop() != null
                || order.amending() != null
                || order.hold() == Hold.CLOCKS_DISAGREE
                || order.atChildCap()
                || held(order)
                || terms.options().postOnly()
                || (order.free() > 0 ? scheduler.waitsToTake(order.number()) : !noneComingBack(order))) {
            return Review.NOT_ASKED;
        }
        if (!hasOffer(order)) {
            return terms.options().venues().isEmpty() ? Review.NOTHING_OFFERED : Review.NOT_ASKED;
        } else if (order.free() > 0) {
            scheduler.workOf(order).sizeWithoutOffer = 0;
            return Review.HAS_FREE_SIZE;
        }
        return move(order, scheduler.workOf(order), sparing) ? Review.MOVED : Review.PASSED_OVER;
    }

    /** How far the open order's nearest child rests behind its venue's best price. It is 0 if the order has size to place. */
    public int distance(Order order) {
        Side side = order.terms().yesSide();
        long nearest = order.free() > 0 ? 0 : Dollars.ONE;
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

    public void finished(Order order, OrderWork work) {
        endMove(order, work);
        heldBack.remove(order);
    }

    /** Gives up the size that the order had claimed for a move. */
    public void endMove(Order order, OrderWork work) {
        if (work.move != null) {
            work.move = null;
            liquidity.own(order.key().contract()).release(order.id());
        }
    }

    private boolean showsWithinLimit(Order order) {
        for (Book book : liquidity.books(order.key().contract())) {
            if (liquidity.showsWithinLimit(book, order.terms())) {
                return true;
            }
        }
        return false;
    }

    private boolean hasOffer(Order order) {
        Terms terms = order.terms();
        for (Book book : liquidity.books(order)) {
            if (liquidity.showsWithinLimit(book, terms) && liquidity.ready(book) && offers.hasAny(book, terms)) {
                return true;
            }
        }
        return false;
    }

    private boolean move(Order order, OrderWork work, boolean sparing) {
        int divisor = sparing ? CROWD_SHARE_DIVISOR : MOVE_SHARE_DIVISOR;
        for (Child child : order.unsettledChildren()) {
            if (child.state() != ChildState.WORKING
                    || !child.intent().resting()
                    || (sparing && !liquidity.gateway(child).hasRoomToSpare())
                    || !liquidity.showsAtLeast(order, Sizes.roundDown(child.atRisk() / divisor, Sizes.ONE))
                    || !reachable(order, child)) {
                continue;
            }
            Taker taker = scheduler.taker(order, work, child.atRisk());
            Predicate<Book> usable = book ->
                    !reaches(order, child, book) && scheduler.usable(order, work, book) && offers.counts(taker, book);
            List<Offer> offered = colleagues.choose(taker, usable, false).offers().stream()
                    .map(offer -> offers.inAllRounds(taker, offer))
                    .toList();
            List<Offer> legs = Planner.split(offered, order.terms().side(), child.atRisk());
            if (Offer.size(legs) * divisor >= child.atRisk()
                    && worthMoving(order, work, child, legs)
                    && legs.stream().allMatch(leg -> queued.firstBefore(order, leg, Set.of()) == SideQueue.NOBODY)) {
                events.accept(RoutingEvent.RESTING_CHILD_MOVED);

                long claimNs = 2 * liquidity.gateway(child).timing().usualRoundTripNs() + MOVE_MARGIN_NS;
                endMove(order, work);
                claim(order, work, new Move(legs, order.terms().limit(), time.nowNs() + claimNs));
                liquidity.gateway(child).cancel(child.id());
                return true;
            }
        }
        return false;
    }

    /** Whether the legs are worth the child's place, and what they leave of it can rest again or is the smaller part. */
    private boolean worthMoving(Order order, OrderWork work, Child child, List<Offer> legs) {
        long taken = Offer.size(legs);
        long left = child.atRisk() - taken;
        return taken > 0
                && (left == 0 || order.children().size() + legs.size() < order.childrenMax())
                && (left <= taken || resting.place(order, left, book -> scheduler.usable(order, work, book)) != null);
    }

    /** Whether an order that has left its place should go back, since the offers are too small to have moved it. */
    boolean shouldReturn(Order order, Taker taker, List<Offer> offered) {
        OrderWork work = taker.work();
        if (work.reserved == null || work.amendmentChildren > 0 || !work.waiting.cleared.isEmpty()) {
            return false;
        }
        long size = 0;
        for (Offer offer : offered) {
            size += offers.inAllRounds(taker, offer).size();
        }
        return size * MOVE_SHARE_DIVISOR < taker.size() && canRest(order, work, taker.size());
    }

    private boolean canRest(Order order, OrderWork work, long size) {
        return order.hold() == null
                && resting.place(
                                order,
                                size,
                                book -> scheduler.usable(order, work, book)
                                        && liquidity.gateway(book).expiry().mayRest(order, false))
                        != null;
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
            heldBack.add(order);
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

    private boolean reachable(Order order, Child child) {
        Book book = liquidity.bookOf(order, child);
        return book != null && !book.feed().halted() && liquidity.gateway(child).availability() == Availability.READY;
    }

    private static boolean rests(Child child) {
        return child.intent().resting() && !child.state().ended();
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
