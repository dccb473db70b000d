package io.crossvenue.core.lead;

import io.crossvenue.core.Knobs;
import io.crossvenue.core.desk.WorstFill;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Claims;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses where a remainder rests, and when a resting child has to come back. */
final class Resting {
    private final Liquidity liquidity;
    private final Proposals proposals;

    /** A price at a venue, in the order's outcome. */
    record Place(Book book, int price) {}

    Resting(Liquidity liquidity, Proposals proposals) {
        this.liquidity = liquidity;
        this.proposals = proposals;
    }

    /** The venue where the order's boldest safe price stands furthest ahead of the others on its side, if any. */
    @Nullable
    Place place(Order order, long size, Predicate<Book> usable) {
        Terms terms = order.terms();
        Side side = terms.yesSide();
        Claims claims = liquidity.claims(order.key().contract());
        Place best = null;
        long bestLead = Long.MIN_VALUE;
        for (Book book : liquidity.books(order.key().contract())) {
            if (!usable.test(book)) {
                continue;
            }
            long reach = Math.min(
                    side.cost(terms.yesLimit()),
                    side.cost(claims.reach(book.feed().venue(), side, true)));
            int from = Outcome.YES.price((int) side.cost(reach), terms.outcome());
            int price = worstFill(book, terms).boldestPrice(from, true, size);
            Ladder queue = book.side(side);
            long front = side.cost(queue.depth() > 0 ? queue.price(0) : side == Side.BUY ? 0 : Dollars.ONE);
            long lead = side.cost(terms.outcome().price(price, Outcome.YES)) - front;
            if (claims.own(book.feed().venue()).stream().anyMatch(own -> own.resting() && own.side() == side)) {
                lead += (long) (Knobs.STICKY * 100);
            }
            long ownFront = -side.cost(claims.reach(book.feed().venue(), side.opposite(), false)) + 1;
            if (-ownFront + 2 >= Math.min(front, side.cost(terms.outcome().price(price, Outcome.YES)))) {
                lead += (long) (Knobs.SHIELDED * 100);
            }
            lead += (long) (Knobs.REST_SLOW * liquidity.gateway(book).timing().roundTripNs(0.5) / 1e4);
            FeeSchedule fee = liquidity.gateway(book).terms().fee();
            lead += (long) (Knobs.REST_FEE * fee.expectedMicros(fee.taker(), Math.max(1, price)) / 100);
            if (price != 0 && lead > bestLead) {
                best = new Place(book, price);
                bestLead = lead;
            }
        }
        return Knobs.NO_REST > 0 ? null : best;
    }

    /** Whether a kill switch, a halt, a new listing or a new fee schedule rules this child out. */
    boolean outlawed(Order order, Child child) {
        Book book = liquidity.books(order.key().contract()).stream()
                .filter(listed -> listed.listing().equals(child.intent().listing()))
                .findFirst()
                .orElse(null);
        return book == null
                || !proposals.ledger().mayRouteTo(child.venue())
                || !worstFill(book, order.terms()).admits(child.intent());
    }

    private WorstFill worstFill(Book book, Terms terms) {
        return new WorstFill(liquidity.gateway(book).terms(), book.listing(), terms, proposals.atMicros());
    }
}
