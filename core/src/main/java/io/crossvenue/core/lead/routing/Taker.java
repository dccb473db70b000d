package io.crossvenue.core.lead.routing;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.lead.liquidity.VenueQueues;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PositionKey;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import org.jspecify.annotations.Nullable;

/**
 * An order as a plan sees it, at one moment. A quote is planned as a new order would be.
 *
 * @param size how much of it is to be planned
 * @param order null for a quote, and for an order that is not yet in the ledger
 */
record Taker(
        String trader,
        String contract,
        Terms terms,
        long size,
        @Nullable Order order,
        OrderWork work,
        OrderTime time,
        long nowNs) {
    static Taker arriving(String trader, String contract, Terms terms, long wallMicros, long nowNs) {
        OrderTime time = OrderTime.of(terms, wallMicros, 0, true);
        return new Taker(trader, contract, terms, terms.size(), null, new OrderWork(nowNs), time, nowNs);
    }

    /** An order in dollars, as if it had asked for this much more than it has reserved. */
    Taker sized(long more) {
        Terms sized = terms.with(more + (order == null ? 0 : order.reserved()), terms.limit());
        return new Taker(trader, contract, sized, more, order, work, time, nowNs);
    }

    /** With the same terms. */
    Taker planning(long part) {
        return new Taker(trader, contract, terms, part, order, work, time, nowNs);
    }

    PositionKey position(Desk desk) {
        return order == null ? new PositionKey(desk.holderOf(trader, terms), contract) : PositionKey.of(order);
    }

    /** In prices of YES. */
    Side side() {
        return terms.yesSide();
    }

    /** It leaves out the book's prices up to this cost, where its children have found nothing. */
    long missedThrough(Book book) {
        return work.misses.hiddenThrough(book.venue(), nowNs);
    }

    /** How far the market has moved away since the order began to wait, or sent a child to a far venue. */
    long movedAwayMicros() {
        return work.market == null ? 0 : work.market.movedAwayMicros();
    }

    /** Its place among the orders that wait for a venue. */
    long number() {
        return order == null ? VenueQueues.NEWEST : order.number();
    }
}
