package io.crossvenue.core.lead.routing;

import io.crossvenue.core.RoutingEvent;
import io.crossvenue.core.Time;
import io.crossvenue.core.gateway.Gateway;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.ChildState;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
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

/** Offers size to an order that waits for it. If the order rests, its children are fetched back, and it holds the size meanwhile. */
public record Moves(
        Liquidity liquidity,
        OrderScheduler scheduler,
        RestingPlacement resting,
        ChildRecalls recalls,
        Offers offers,
        Colleagues colleagues,
        WaitingOrders queued,
        Time time,
        Consumer<RoutingEvent> events) {
    /** A resting child gives up its place in the queue only for this share of its size or more. */
    private static final int MOVE_SHARE_DIVISOR = 20;
    /** And for this share while many of its contract's orders are moving. */
    private static final int CROWD_SHARE_DIVISOR = 2;

    /** A move holds its size for two round trips, and this much more for the cancel's commit, or until the cancel is stuck. */
    private static final long MOVE_MARGIN_NS = 100 * Time.MILLIS;

    /** The size that an order will take once its resting child is back, the limit that allowed it, and until when it is held. */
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
                || recalls.held(order)
                || terms.options().postOnly()
                || (order.free() > 0 ? scheduler.waitsToTake(order.number()) : !mayChoose(order))) {
            return Review.NOT_ASKED;
        }
        Bites bites = scheduler.workOf(order).bites;
        if (!hasOffer(order, book -> offers.hasAny(book, terms, terms.size(), bites.leastOn(book.venue())))) {
            // The smallest child that a venue takes suits any offer that a larger or smaller order could use.
            return terms.options().venues().isEmpty()
                            && !hasOffer(
                                    order, book -> offers.hasAny(book, terms, leastSize(book), Offer.LeastBite.ANY))
                    ? Review.NOTHING_OFFERED
                    : Review.NOT_ASKED;
        } else if (order.free() > 0) {
            scheduler.workOf(order).sizeWithoutOffer = 0;
            return Review.HAS_FREE_SIZE;
        } else if (likelyLeft(order, order.unsettledChildren()) == 0) {
            return Review.NOT_ASKED;
        }
        return reviewResting(order, sparing);
    }

    /** Offers the size to the order's resting children. Call it if {@link #review} found free size, and that took nothing. */
    public Review reviewResting(Order order, boolean sparing) {
        boolean mayMove = !order.isFinal() && order.stop() == null && mayChoose(order);
        return mayMove && move(order, scheduler.workOf(order), sparing) ? Review.MOVED : Review.PASSED_OVER;
    }

    /** Later orders pass a move's hold by, so it shrinks to what can still be taken, and ends if the cancel's answer is late. */
    void tend(Order order, OrderWork work) {
        Move move = work.move;
        if (move == null) {
            return;
        }
        end(order, work);
        Terms wanted = Objects.requireNonNullElse(order.amending(), order.terms());
        long size =
                Math.min(wanted.size(), order.releasedSize()) - order.reserved() + likelyLeft(order, comingBack(order));
        boolean timid = wanted.side().cost(wanted.limit() - move.limit) < 0;
        if (size > 0 && !timid && order.stop() == null && move.untilNs - time.nowNs() > 0) {
            hold(order, work, new Move(Planner.split(move.legs, wanted.side(), size), move.limit, move.untilNs));
        }
    }

    /** Gives up the size that the order held for a move. */
    void end(Order order, OrderWork work) {
        if (work.move != null) {
            offers.moveHolds.release(order, work.move.legs);
            work.move = null;
        }
    }

    /** Whether an order that has left its place should go back, since the offers are too small to have moved it. */
    boolean shouldReturn(Order order, Taker taker, List<Offer> offered) {
        OrderWork work = taker.work();
        if (work.reserved == null
                || work.backFromMove
                || work.amendmentChildren > 0
                || !work.waiting.cleared.isEmpty()) {
            return false;
        }
        return Offer.size(offered) * MOVE_SHARE_DIVISOR < taker.size() && canRest(order, work, taker.size());
    }

    /** An order that is already moving chooses again only if some of the size that it came for has gone. */
    private boolean mayChoose(Order order) {
        Move move = scheduler.workOf(order).move;
        return move == null
                ? recalls.noneComingBack(order)
                : move.legs.stream().anyMatch(leg -> hasShrunk(order.terms(), leg));
    }

    private boolean hasShrunk(Terms terms, Offer claimed) {
        Side side = terms.yesSide();
        return claimed.levels().stream().anyMatch(level -> {
            int price = terms.outcome().price(level.price(), Outcome.YES);
            long shown = claimed.book().side(side.opposite()).sizeAt(price);
            return liquidity.own(claimed.book()).freeSize(side, price, shown + level.size()) < level.size();
        });
    }

    private boolean showsWithinLimit(Order order) {
        for (Book book : liquidity.books(order.key().contract())) {
            if (liquidity.showsWithinLimit(book, order.terms())) {
                return true;
            }
        }
        return false;
    }

    private boolean hasOffer(Order order, Predicate<Book> hasSize) {
        Terms terms = order.terms();
        for (Book book : liquidity.books(order)) {
            if (liquidity.showsWithinLimit(book, terms) && liquidity.ready(book) && hasSize.test(book)) {
                return true;
            }
        }
        return false;
    }

    private long leastSize(Book book) {
        return Math.max(
                liquidity.rules(book).minTakingSize(), liquidity.rules(book).sizeStep());
    }

    /** Tries each resting child alone, and then the smallest ones together with the free size, for a venue's least size. */
    private boolean move(Order order, OrderWork work, boolean sparing) {
        Move begun = work.move;
        if (begun != null) {
            return chooseAgain(order, work, begun);
        }
        List<Child> movable = new ArrayList<>(1);
        for (Child child : order.unsettledChildren()) {
            if (child.state() == ChildState.WORKING
                    && child.intent().resting()
                    && (!sparing || liquidity.gateway(child).hasRoomToSpare())
                    && recalls.reachable(order, child)) {
                if (begin(order, work, List.of(child), 0, sparing)) {
                    return true;
                }
                movable.add(child);
            }
        }
        movable.sort(Comparator.comparingLong(Child::atRisk));
        for (int count = order.free() > 0 ? 1 : 2; count <= movable.size(); count++) {
            List<Child> smallest = movable.subList(0, count);
            if (!tooSmallSomewhere(order, smallest.get(count - 1))) {
                break;
            } else if (begin(order, work, smallest, order.free(), sparing)) {
                return true;
            }
        }
        return false;
    }

    private boolean tooSmallSomewhere(Order order, Child child) {
        return liquidity.books(order).stream().anyMatch(book -> child.atRisk() < leastSize(book));
    }

    /** Fetches these children back, if what they and so much free size could take is worth their places. */
    private boolean begin(Order order, OrderWork work, List<Child> children, long free, boolean sparing) {
        int divisor = sparing ? CROWD_SHARE_DIVISOR : MOVE_SHARE_DIVISOR;
        long left = likelyLeft(order, children);
        if (left == 0 || !liquidity.showsAtLeast(order, Sizes.roundDown(left / divisor, Sizes.ONE))) {
            return false;
        }
        List<Offer> legs = legsFor(order, work, children, left + free);
        if (Offer.size(legs) * divisor < left
                || Offer.size(legs) <= free
                || !worthMoving(order, work, left + free, legs)
                || legs.stream().anyMatch(leg -> queued.firstBefore(order, leg, Set.of()) != SideQueue.NOBODY)) {
            return false;
        }
        long tripNs = 0;
        for (Child child : children) {
            tripNs = Math.max(tripNs, liquidity.gateway(child).timing().usualRoundTripNs());
        }
        long holdNs = Math.min(2 * tripNs + MOVE_MARGIN_NS, Gateway.STUCK_NS);
        hold(order, work, new Move(legs, order.terms().limit(), time.nowNs() + holdNs));
        for (Child child : children) {
            events.accept(RoutingEvent.RESTING_CHILD_MOVED);
            liquidity.gateway(child).cancel(child.id());
        }
        return true;
    }

    private boolean chooseAgain(Order order, OrderWork work, Move begun) {
        List<Child> children = comingBack(order);
        if (children.isEmpty()) {
            return false;
        }
        end(order, work);
        List<Offer> legs = legsFor(order, work, children, likelyLeft(order, children) + order.free());
        hold(order, work, new Move(legs, order.terms().limit(), begun.untilNs));
        return true;
    }

    private List<Child> comingBack(Order order) {
        return order.unsettledChildren().stream().filter(recalls::comingBack).toList();
    }

    /** How much cancels are likely to bring back of these children. It asks about each that seems to have unreported fills. */
    private long likelyLeft(Order order, List<Child> children) {
        long size = 0;
        for (Child child : children) {
            Book book = liquidity.bookOf(order, child);
            Gateway gateway = liquidity.gateway(child);
            Own own = Liquidity.ownChild(order, child);
            long left = book != null && own.resting() && book.state() == Book.State.OPEN && !book.stale()
                    ? gateway.likelyLeft(
                            child,
                            liquidity
                                    .current(book)
                                    .contract()
                                    .holding(child.id(), child.venue())
                                    .mostShownOf(own, book.side(own.side()).sizeAt(own.price())),
                            book.feed().caughtUpMicros())
                    : gateway.likelyLeft(child, Long.MAX_VALUE, 0);
            if (left < child.atRisk()) {
                gateway.suspect(child.id());
            }
            size += left;
        }
        return size;
    }

    /** What so much of the order would take if these children were back now. */
    private List<Offer> legsFor(Order order, OrderWork work, List<Child> children, long size) {
        Taker taker = scheduler.taker(order, work, size);
        Predicate<Book> usable = book -> children.stream().noneMatch(child -> reaches(order, child, book))
                && scheduler.usable(order, work, book)
                && offers.counts(taker, book);
        List<Offer> offered = liquidity.lookAs(
                taker.trader(),
                taker.contract(),
                taker.terms(),
                () -> colleagues.choose(taker, usable, false).offers());
        return Planner.split(offered, order.terms().side(), size);
    }

    private void hold(Order order, OrderWork work, Move move) {
        work.move = move;
        scheduler.later(order, work, move.untilNs - time.nowNs());
        offers.moveHolds.hold(order, move.legs);
    }

    /** Whether the order has children enough for the legs, and what they leave of the size can rest again or is the smaller part. */
    private boolean worthMoving(Order order, OrderWork work, long size, List<Offer> legs) {
        long taken = Offer.size(legs);
        long left = size - taken;
        return (left == 0 || order.children().size() + legs.size() < order.childrenMax())
                && (left <= taken || resting.place(order, left, book -> scheduler.usable(order, work, book)) != null);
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

    /** What a child's own venue shows within the child's price has traded with it, or soon will. */
    private static boolean reaches(Order order, Child child, Book book) {
        Side side = order.terms().yesSide();
        Ladder ladder = book.side(side.opposite());
        return book.venue().equals(child.venue())
                && ladder.depth() > 0
                && side.cost(ladder.price(0))
                        <= side.cost(Liquidity.ownChild(order, child).price());
    }
}
