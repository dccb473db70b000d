package io.crossvenue.core.lead;

import io.crossvenue.core.desk.WorstFill;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses where a remainder rests, and when a resting child has to come back. */
final class Resting {
    /**
     * A resting child keeps the desk's own takers off everything behind it. A venue where that is already so is worth
     * this much more.
     */
    private static final long ALREADY_BLOCKED_MICROS = 30_000;

    private final Liquidity liquidity;
    private final Proposals proposals;

    /** A price at a venue, in the order's outcome. */
    record Place(Book book, int price) {}

    Resting(Liquidity liquidity, Proposals proposals) {
        this.liquidity = liquidity;
        this.proposals = proposals;
    }

    /** The venue where the order stands furthest ahead of the others on its side, if it can rest anywhere. */
    @Nullable
    Place place(Order order, long size, Predicate<Book> usable) {
        Place best = null;
        long bestLead = Long.MIN_VALUE;
        for (Book book : liquidity.books(order.key().contract())) {
            int price = usable.test(book)
                    ? liquidity.boldestPrice(order, book, Long.MAX_VALUE, true, size, proposals.atMicros())
                    : 0;
            long lead = price == 0 ? Long.MIN_VALUE : leadMicros(order.terms(), book, price);
            if (lead > bestLead) {
                best = new Place(book, price);
                bestLead = lead;
            }
        }
        return best;
    }

    /** Counted with the taker fee, or every order would rest on the cheapest venue, which takers can least spare. */
    private long leadMicros(Terms terms, Book book, int price) {
        Side side = terms.yesSide();
        int yesPrice = terms.outcome().price(price, Outcome.YES);
        Ladder queue = book.side(side);
        long front = side.cost(queue.depth() > 0 ? queue.price(0) : side == Side.BUY ? 0 : Dollars.ONE);
        boolean blocked = liquidity.claims(book.contract()).own(book.feed().venue()).stream()
                .anyMatch(own -> own.resting()
                        && own.side() == side
                        && side.cost(own.price()) >= Math.min(front, side.cost(yesPrice)));
        FeeSchedule fee = liquidity.gateway(book).terms().feeAt(proposals.atMicros());
        return side.cost(Offer.level(book, fee, Outcome.YES, side, yesPrice, 0).netMicros())
                - front * Dollars.MICROS_PER_PRICE_UNIT
                + (blocked ? ALREADY_BLOCKED_MICROS : 0);
    }

    /** Whether a kill switch, a halt, a new listing or a new fee schedule rules this child out. */
    boolean outlawed(Order order, Child child) {
        Book book = liquidity.books(order.key().contract()).stream()
                .filter(listed -> listed.listing().equals(child.intent().listing()))
                .findFirst()
                .orElse(null);
        return book == null
                || !proposals.ledger().mayRouteTo(child.venue())
                || !new WorstFill(liquidity.gateway(book).terms(), book.listing(), order.terms(), proposals.atMicros())
                        .admits(child.intent());
    }
}
