package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.gateway.VenueFunds;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.venue.VenueReport;

/** What children take of their venues' cash. A buy costs its price, a sale costs 1 less its price, and closing the desk's position returns a dollar. */
public final class ChildCosts {
    private final Liquidity liquidity;
    private final Proposals proposals;

    ChildCosts(Liquidity liquidity, Proposals proposals) {
        this.liquidity = liquidity;
        this.proposals = proposals;
    }

    /** The most of this size that the book's venue can pay for, at a price of YES. */
    public long affordable(Book book, Side side, int price, long size) {
        VenueFunds funds = liquidity.gateway(book).funds();
        if (!funds.limited() || micros(book, side, price, size) <= funds.freeMicros()) {
            return size;
        }
        long step = liquidity.rules(book).sizeStep();
        long steps = 0;
        for (long more = Long.highestOneBit(size / step); more > 0; more /= 2) {
            long tried = (steps + more) * step;
            steps += tried <= size && micros(book, side, price, tried) <= funds.freeMicros() ? more : 0;
        }
        return steps * step;
    }

    void proposed(Order order, Child child) {
        VenueFunds funds = liquidity.gateway(child).funds();
        if (funds.limited()) {
            funds.sending(child.id(), micros(order, child));
        }
    }

    void ended(Order order, Child child) {
        VenueFunds funds = liquidity.gateway(child).funds();
        if (funds.limited() || child.reason().equals(VenueReport.Found.NO_FUNDS)) {
            funds.ended(child, micros(order, child));
        } else {
            funds.answered(child.id());
        }
    }

    private long micros(Order order, Child child) {
        Book book = liquidity.bookOf(order, child);
        return book == null
                ? 0
                : micros(
                        book,
                        order.terms().yesSide(),
                        Liquidity.ownChild(order, child).price(),
                        child.intent().size());
    }

    private long micros(Book book, Side side, int price, long size) {
        FeeSchedule fee = liquidity.rules(book).expectedFee();
        long closed = Math.min(
                size, Math.max(0, -side.cost(proposals.ledger().positions().onVenue(book.contract(), book.venue()))));
        long feeMicros = fee.feeMicros(
                fee.taker(), Outcome.YES.price(price, book.listing().outcome()), size);
        return Math.max(
                0,
                Sizes.valueMicros(side == Side.BUY ? price : Dollars.ONE - price, size)
                        + Math.max(0, feeMicros)
                        - Sizes.valueMicros(Dollars.ONE, closed));
    }
}
