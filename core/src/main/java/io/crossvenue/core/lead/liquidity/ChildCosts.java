package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.gateway.VenueFunds;
import io.crossvenue.core.lead.jobs.Proposals;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.money.FeeSchedule;
import io.crossvenue.core.money.Sizes;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.position.DeskHolding;
import io.crossvenue.core.position.Positions;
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
    public long affordable(Book book, Terms terms, int price, long size) {
        if (!liquidity.gateway(book).funds().limited()) {
            return size;
        }
        Side side = terms.yesSide();
        long closable = closable(book, side);
        if (covered(book, side, price, size, closable)) {
            return size;
        }
        long step = liquidity.rules(book).sizeStep();
        long steps = 0;
        for (long more = Long.highestOneBit(size / step); more > 0; more /= 2) {
            long tried = (steps + more) * step;
            steps += tried <= size && covered(book, side, price, tried, closable) ? more : 0;
        }
        return steps * step;
    }

    /** Whether the venue may have rejected the child only because it does not hold the carried size that the child was to close. */
    public boolean missedCarriedSize(Order order, Child child) {
        return child.reason().equals(VenueReport.Found.NO_FUNDS)
                && carried(order.key().contract(), order.terms().yesSide()) > 0;
    }

    private boolean covered(Book book, Side side, int price, long size, long closable) {
        VenueFunds funds = liquidity.gateway(book).funds();
        long stakeMicros = stakeMicros(book, side, price, size);
        return stakeMicros <= funds.stakeMaxMicros(book.listing(), side)
                && stakeMicros - returnedMicros(size, closable) <= funds.freeMicros();
    }

    void proposed(Order order, Child child) {
        VenueFunds funds = liquidity.gateway(child).funds();
        if (funds.reported() != null) {
            funds.sending(child.id(), costMicros(order, child, child.intent().size()));
        }
    }

    void ended(Order order, Child child) {
        VenueFunds funds = liquidity.gateway(child).funds();
        Book book = funds.limited() || child.reason().equals(VenueReport.Found.NO_FUNDS)
                ? liquidity.bookOf(order, child)
                : null;
        if (book == null) {
            return;
        }
        long size = child.intent().size();
        Own own = Liquidity.ownChild(order, child);
        funds.ended(child, costMicros(order, child, size - child.filled()));
        if (child.reason().equals(VenueReport.Found.NO_FUNDS)) {
            funds.rejected(child, own.side(), stakeMicros(book, own.side(), own.price(), size));
        } else {
            funds.filled(child, own.side(), stakeMicros(book, own.side(), own.price(), child.filled()));
        }
    }

    private long costMicros(Order order, Child child, long size) {
        Book book = liquidity.bookOf(order, child);
        Own own = Liquidity.ownChild(order, child);
        long costMicros = book == null
                ? 0
                : stakeMicros(book, own.side(), own.price(), size) - returnedMicros(size, closable(book, own.side()));
        // A resting child is answered long before it has closed anything.
        return child.intent().resting() ? Math.max(0, costMicros) : costMicros;
    }

    /** The cost with the fee, if the child closes nothing. */
    private long stakeMicros(Book book, Side side, int price, long size) {
        FeeSchedule fee = liquidity.rules(book).expectedFee();
        long feeMicros = fee.feeMicros(
                fee.taker(), Outcome.YES.price(price, book.listing().outcome()), size);
        return Sizes.valueMicros(side == Side.BUY ? price : Dollars.ONE - price, size) + Math.max(0, feeMicros);
    }

    private static long returnedMicros(long size, long closable) {
        return Sizes.valueMicros(Dollars.ONE, Math.min(size, closable));
    }

    /**
     * The most that a child may close there. Carried size may be on any venue, and each venue has its own rule for resting
     * children that close the same position, so the venue's reject decides both.
     */
    private long closable(Book book, Side side) {
        return Math.max(
                0,
                carried(book.contract(), side)
                        - side.cost(proposals.ledger().positions().onVenue(book.contract(), book.venue())));
    }

    private long carried(String contract, Side side) {
        Positions positions = proposals.ledger().positions();
        long size = 0;
        DeskHolding holding = positions.in(contract);
        if (holding.anyCarried()) {
            for (String trader : holding.traders()) {
                size += Math.max(0, -side.cost(positions.of(trader, contract).carried()));
            }
        }
        return size;
    }
}
