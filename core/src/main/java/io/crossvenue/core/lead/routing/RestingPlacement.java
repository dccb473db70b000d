package io.crossvenue.core.lead.routing;

import io.crossvenue.core.desk.WorstFill;
import io.crossvenue.core.gateway.Availability;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.CustomerOrders;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.market.OwnOrders;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Hold;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Chooses where a remainder rests, and when a resting child has to come back. The desk is never crossed: a child rests
 * short of the desk's best price on the other side, whichever venue that is on.
 */
public final class RestingPlacement {
    /** The desk's takers must get past a resting child. A venue where that is already so is worth this much more. */
    private static final long ALREADY_BLOCKED_MICROS = 30_000;

    /** A customer rests where other customers can reach it, if it can rest there at all. */
    private static final long MEETS_STRANGERS_MICROS = 10_000_000;

    /** What a venue loses for each second, after the first, that a kill switch would need to cancel the desk's children there. */
    private static final long BACKLOG_MICROS_PER_SEC = 10_000;

    private static final int CENT = Dollars.ONE / 100;

    private final Liquidity liquidity;

    /** A price at a venue, in the order's outcome, and the size that can rest there. */
    public record Place(Book book, int price, long size) {}

    /** How a resting child's price compares with the boldest that its limit allows. */
    enum Price {
        AT_LIMIT,
        /** Nothing can change until the desk's other side moves away. */
        BEHIND_DESK,
        /** One of the desk's takers is in the way, or the market if the order may not take, or its venue is in trouble. */
        HELD_BACK,
        CAN_IMPROVE
    }

    public RestingPlacement(Liquidity liquidity) {
        this.liquidity = liquidity;
    }

    /**
     * The venue where the order stands furthest ahead of the others on its side, if it can rest anywhere. If no venue takes the
     * size with its fraction of a contract, the whole contracts rest and the fraction waits.
     */
    public @Nullable Place place(Order order, long size, Predicate<Book> usable) {
        return place(order.key().contract(), order.terms(), liquidity.strangers.party(order), size, usable);
    }

    @Nullable
    Place place(String contract, Terms terms, String party, long size, Predicate<Book> usable) {
        Place best = null;
        long bestLead = Long.MIN_VALUE;
        for (Book book : liquidity.books(contract, terms)) {
            String there = liquidity.strangers.partyAt(party, book.venue());
            int price = usable.test(book) && size >= liquidity.rules(book).minRestingSize()
                    ? boldestPrice(terms, there, book, size)
                    : 0;
            long lead = price == 0
                    ? Long.MIN_VALUE
                    : leadMicros(terms, book, price)
                            + (there.equals(CustomerOrders.DESK)
                                            || !liquidity.gateway(book).tellsAccountsApart()
                                    ? 0
                                    : MEETS_STRANGERS_MICROS);
            if (lead > bestLead) {
                best = new Place(book, price, size);
                bestLead = lead;
            }
        }
        return best == null && size > Sizes.ONE && !Sizes.isWhole(size)
                ? place(contract, terms, party, Sizes.roundDown(size, Sizes.ONE), usable)
                : best;
    }

    /** Why {@link #place} found none, given the most that each usable book may take. */
    public Hold whyUnplaced(Order order, Map<Book, Long> most) {
        Predicate<Book> usable = most::containsKey;
        List<Book> listed = liquidity.books(order).stream()
                .filter(book -> book.state() != Book.State.UNLISTED)
                .toList();
        if (listed.isEmpty()) {
            return Hold.NOT_LISTED;
        } else if (listed.stream()
                .anyMatch(
                        book -> liquidity.availability(book) == Availability.SOON && book.state() == Book.State.OPEN)) {
            return Hold.VENUES_BUSY;
        } else if (listed.stream().anyMatch(book -> liquidity.ready(book) && !usable.test(book))) {
            return Hold.VENUES_REJECTING;
        } else if (listed.stream().anyMatch(usable)) {
            return listed.stream()
                            .filter(usable)
                            .allMatch(book -> most.getOrDefault(book, 0L)
                                    < liquidity.rules(book).minRestingSize())
                    ? Hold.BELOW_MIN_SIZE
                    : Hold.NO_PRICE;
        }
        return listed.stream().anyMatch(book -> book.state() == Book.State.OPEN && liquidity.halted(book))
                ? Hold.VENUES_HALTED
                : Hold.NO_VENUE;
    }

    /** Whether a kill switch, a halt, new terms or the other side rules this child out. */
    boolean outlawed(Order order, Child child) {
        Book book = liquidity.bookOf(order, child);
        return book == null
                || !liquidity.mayRouteTo(book)
                || liquidity.crossesDesk(order, child)
                || throughMarket(order, child)
                || !keepsLimit(order, order.terms(), child);
    }

    /** Whether the child's worst fill is within the limit of these terms, and on its listing's ticks. */
    boolean keepsLimit(Order order, Terms terms, Child child) {
        Book book = liquidity.bookOf(order, child);
        return book != null && new WorstFill(liquidity.rules(book), book.listing(), terms).admits(child.intent());
    }

    /** Whether another venue's other side has reached a post-only child. On its own venue, that would be a trade. */
    boolean throughMarket(Order order, Child child) {
        Side side = order.terms().yesSide();
        return order.terms().options().postOnly()
                && side.cost(Liquidity.ownChild(order, child).price())
                        > liquidity.shortOfMarket(
                                order.key().contract(),
                                side,
                                book -> !book.venue().equals(child.venue()));
    }

    Price price(Order order, Child child, Predicate<Book> usable) {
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
        String party = liquidity.strangers.partyAt(liquidity.strangers.party(order), book.venue());
        int uncrossed = liquidity.own(book.contract()).uncrossedReach(terms.yesSide(), party);
        if (!worthAMove(terms.side(), now, liquidity.boldestPrice(terms, book, uncrossed, true, size), atLimit)) {
            return Price.BEHIND_DESK;
        }
        return worthAMove(terms.side(), now, boldestPrice(terms, party, book, size), atLimit)
                        && usable.test(book)
                        && child.atRisk() + order.free()
                                >= liquidity.rules(book).minRestingSize()
                ? Price.CAN_IMPROVE
                : Price.HELD_BACK;
    }

    /** Whether the child, were it withdrawn, would be large enough to rest again at its price, on its own venue or another. */
    public boolean couldReturn(Order order, Child child) {
        Terms terms = order.terms();
        Own ours = Liquidity.ownChild(order, child);
        Terms wanted = order.amending();
        long size = child.atRisk() + order.free() - (wanted == null ? 0 : Math.max(0, terms.size() - wanted.size()));
        Book own = liquidity.bookOf(order, child);
        if (own != null && size >= liquidity.rules(own).minRestingSize()) {
            return true;
        }
        return liquidity.books(order).stream()
                .anyMatch(book -> size >= liquidity.rules(book).minRestingSize()
                        && liquidity.ready(book)
                        && liquidity.boldestPrice(terms, book, ours.price(), true, size)
                                == child.intent().price());
    }

    /** Whether one more child, were it granted, would go to a withdrawn child's size and not to size that waits. */
    public static boolean hasChildToSpare(Order order) {
        return !(order.atChildCap() && order.toRest() > 0);
    }

    /** A child gives up its place in the queue for a cent, or for the last step to its limit. */
    private static boolean worthAMove(Side side, long nowCost, int price, int atLimit) {
        return price != 0 && (price == atLimit || side.cost(price) - nowCost >= CENT);
    }

    private int boldestPrice(Terms terms, String party, Book book, long size) {
        Side side = terms.yesSide();
        OwnOrders own = liquidity.own(book).contract();
        long reach = Math.min(
                side.cost(own.uncrossedReach(side, party)),
                side.cost(own.reachClearOfTakers(book.venue(), side, party)));
        if (terms.options().postOnly()) {
            // Short of every venue's other side, since a price through another venue's is a gift to whoever sees both.
            reach = Math.min(reach, liquidity.shortOfMarket(book.contract(), side, other -> true));
            reach = Math.min(reach, liquidity.shortOfUnseen(book.contract(), side));
        }
        return liquidity.boldestPrice(terms, book, (int) side.cost(reach), true, size);
    }

    /** Counted with the taker fee, or every order would rest on the cheapest venue, which takers can least spare. */
    private long leadMicros(Terms terms, Book book, int price) {
        Side side = terms.yesSide();
        int yesPrice = terms.outcome().price(price, Outcome.YES);
        Ladder queue = book.side(side);
        long front = side.cost(queue.depth() > 0 ? queue.price(0) : side == Side.BUY ? 0 : Dollars.ONE);
        boolean blocked =
                liquidity.own(book).meets(side.opposite(), (int) side.cost(Math.min(front, side.cost(yesPrice))));
        // A child behind the best price loses little by resting elsewhere.
        double backlogSec =
                side.cost(yesPrice) < front ? liquidity.gateway(book).cancelAllSec() : 0;
        return liquidity.netCost(book, side, yesPrice)
                - (long) (BACKLOG_MICROS_PER_SEC * Math.max(0, backlogSec - 1))
                - front * Dollars.MICROS_PER_PRICE_UNIT
                + (blocked ? ALREADY_BLOCKED_MICROS : 0);
    }
}
