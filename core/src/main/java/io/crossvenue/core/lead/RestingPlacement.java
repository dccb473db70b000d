package io.crossvenue.core.lead;

import io.crossvenue.core.Time;
import io.crossvenue.core.desk.WorstFill;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.market.OwnOrders;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import io.crossvenue.core.settle.Availability;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where a remainder rests, and when a resting child has to come back. The desk is never crossed: a child rests
 * short of the desk's best price on the other side, whichever venue that is on.
 */
final class RestingPlacement {
    /** The desk's takers must get past a resting child. A venue where that is already so is worth this much more. */
    private static final long ALREADY_BLOCKED_MICROS = 30_000;
    /** An order keeps its price from the desk's other side for this long after its child has left. */
    static final long RESERVED_NS = 2_000 * Time.MILLIS;
    /** For this long, it waits for the desk's takers to pass instead of resting somewhere else. */
    private static final long ASIDE_NS = 250 * Time.MILLIS;

    private static final int CENT = Dollars.ONE / 100;

    private final Liquidity liquidity;
    private final Proposals proposals;
    private final Time time;

    /** A price at a venue, in the order's outcome. */
    record Place(Book book, int price) {}

    /** How a resting child's price compares with the boldest that its limit allows. */
    enum Price {
        AT_LIMIT,
        /** The desk's other side is in the way, or the market if the order may not take. */
        HELD_BACK,
        CAN_IMPROVE
    }

    RestingPlacement(Liquidity liquidity, Proposals proposals, Time time) {
        this.liquidity = liquidity;
        this.proposals = proposals;
        this.time = time;
    }

    /** The venue where the order stands furthest ahead of the others on its side, if it can rest anywhere. */
    @Nullable
    Place place(Order order, long size, Predicate<Book> usable) {
        Place best = null;
        long bestLead = Long.MIN_VALUE;
        for (Book book : liquidity.books(order)) {
            int price = usable.test(book) && size >= liquidity.rules(book).minRestingSize()
                    ? boldestPrice(order, book, size)
                    : 0;
            long lead = price == 0 ? Long.MIN_VALUE : leadMicros(order.terms(), book, price);
            if (lead > bestLead) {
                best = new Place(book, price);
                bestLead = lead;
            }
        }
        return best;
    }

    /** Why {@link #place} found none. Null if a venue will be ready in a moment. */
    @Nullable
    Hold whyUnplaced(Order order, Predicate<Book> usable) {
        List<Book> listed = liquidity.books(order).stream()
                .filter(book -> book.state() != Book.State.UNLISTED)
                .toList();
        if (listed.isEmpty()) {
            return Hold.NOT_LISTED;
        } else if (listed.stream()
                .anyMatch(
                        book -> liquidity.availability(book) == Availability.SOON && book.state() == Book.State.OPEN)) {
            return null;
        } else if (listed.stream().anyMatch(book -> liquidity.ready(book) && !usable.test(book))) {
            return Hold.VENUES_REJECTING;
        } else if (listed.stream().anyMatch(usable)) {
            return listed.stream()
                            .filter(usable)
                            .allMatch(
                                    book -> order.free() < liquidity.rules(book).minRestingSize())
                    ? Hold.BELOW_MIN_SIZE
                    : Hold.NO_PRICE;
        }
        return listed.stream().anyMatch(book -> book.feed().halted()) ? Hold.VENUES_HALTED : Hold.NO_VENUE;
    }

    /** Whether a kill switch, a halt, new terms or the desk's other side rules this child out. */
    boolean outlawed(Order order, Child child) {
        Book book = liquidity.bookOf(order, child);
        return book == null
                || !proposals.ledger().mayRouteTo(child.venue())
                || crosses(order, child)
                || !new WorstFill(liquidity.rules(book), book.listing(), order.terms()).admits(child.intent());
    }

    Price price(Order order, Child child) {
        Terms terms = order.terms();
        Book book = liquidity.bookOf(order, child);
        if (book == null) {
            return Price.AT_LIMIT;
        }
        long size = child.intent().size();
        long now = terms.side().cost(child.intent().price());
        int atLimit = liquidity.boldestPrice(terms, book, terms.yesLimit(), true, size);
        if (atLimit == 0 || terms.side().cost(atLimit) <= now) {
            return Price.AT_LIMIT;
        }
        int best = boldestPrice(order, book, size);
        // A child gives up its place in the queue for a cent, or for the last step to its limit.
        boolean better = best != 0 && (best == atLimit || terms.side().cost(best) - now >= CENT);
        return better
                        && liquidity.ready(book)
                        && child.atRisk() >= liquidity.rules(book).minRestingSize()
                ? Price.CAN_IMPROVE
                : Price.HELD_BACK;
    }

    /** Keeps the price of a child that has just left for its order. */
    void reserve(Order order, OrderWork work, Child child) {
        release(order, work);
        if (!crosses(order, child)) {
            Own left = Liquidity.ownChild(order, child);
            work.reserved = new Own(order.number(), order.id(), OwnOrders.RESERVED, left.side(), left.price(), true);
            work.reservedVenue = child.venue();
            work.reservedSinceNs = time.nowNs();
            liquidity.own(order.key().contract()).add(work.reserved);
        }
    }

    void release(Order order, OrderWork work) {
        if (work.reserved != null) {
            liquidity.own(order.key().contract()).remove(work.reserved);
            work.reserved = null;
        }
    }

    /** Whether the order has just left a place that one of the desk's takers has yet to pass. */
    boolean standsAside(Order order, OrderWork work) {
        Own reserved = work.reserved;
        if (reserved == null || time.nowNs() - work.reservedSinceNs > ASIDE_NS) {
            return false;
        }
        Side side = reserved.side();
        return side.cost(reserved.price())
                > side.cost(liquidity.own(order.key().contract()).reachClearOfTakers(work.reservedVenue, side));
    }

    /** Only a release that had no such rule can have left a child that does. */
    private boolean crosses(Order order, Child child) {
        Own ours = Liquidity.ownChild(order, child);
        return ours.side().cost(ours.price())
                > ours.side().cost(liquidity.own(order.key().contract()).uncrossedReach(ours.side()));
    }

    private int boldestPrice(Order order, Book book, long size) {
        Terms terms = order.terms();
        Side side = terms.yesSide();
        OwnOrders own = liquidity.own(book.contract());
        long reach =
                Math.min(side.cost(own.uncrossedReach(side)), side.cost(own.reachClearOfTakers(book.venue(), side)));
        if (terms.options().postOnly()) {
            // Short of every venue's other side, since a price through another venue's is a gift to whoever sees both.
            for (Book other : liquidity.books(book.contract())) {
                Ladder ladder = other.side(side.opposite());
                reach = ladder.depth() == 0 ? reach : Math.min(reach, side.cost(ladder.price(0)) - 1);
            }
        }
        return liquidity.boldestPrice(terms, book, (int) side.cost(reach), true, size);
    }

    /** Counted with the taker fee, or every order would rest on the cheapest venue, which takers can least spare. */
    private long leadMicros(Terms terms, Book book, int price) {
        Side side = terms.yesSide();
        int yesPrice = terms.outcome().price(price, Outcome.YES);
        Ladder queue = book.side(side);
        long front = side.cost(queue.depth() > 0 ? queue.price(0) : side == Side.BUY ? 0 : Dollars.ONE);
        boolean blocked = !liquidity
                .own(book.contract())
                .inTheWay(book.venue(), side.opposite(), (int) side.cost(Math.min(front, side.cost(yesPrice))))
                .isEmpty();
        return side.cost(Offer.level(book, liquidity.rules(book), Outcome.YES, side, yesPrice, 0)
                        .netMicros())
                - front * Dollars.MICROS_PER_PRICE_UNIT
                + (blocked ? ALREADY_BLOCKED_MICROS : 0);
    }
}
