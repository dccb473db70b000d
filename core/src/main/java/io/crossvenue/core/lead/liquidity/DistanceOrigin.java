package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.market.BestPrice;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.plan.OwnSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.ToIntBiFunction;

/**
 * The price that the limit on distance measures from, for one side of one outcome. It is that of {@link OtherFirms}, with
 * stand-ins for when they show none, since a limit that lapsed in an empty or broken market would guard nothing.
 */
public final class DistanceOrigin {
    private static final long NONE = Long.MAX_VALUE;

    /** Those that may trade. */
    public final List<Book> tradable;

    private final Liquidity liquidity;
    private final Outcome outcome;
    private final Side side;
    private final OwnSizes desks;

    public DistanceOrigin(Liquidity liquidity, String contract, Outcome outcome, Side side) {
        this(liquidity, contract, outcome, side, OtherFirms.INDEXED);
    }

    /** @param desks for a standby, whose own books lack the children of orders that are changing */
    public DistanceOrigin(Liquidity liquidity, String contract, Outcome outcome, Side side, OwnSizes desks) {
        this.desks = desks;
        this.liquidity = liquidity;
        this.outcome = outcome;
        this.side = side;
        tradable = new ArrayList<>();
        for (Book book : liquidity.books(contract)) {
            if ((book.state() == Book.State.OPEN || book.state() == Book.State.AWAITED)
                    && !liquidity.crossed.awaitsOperator(book)) {
                tradable.add(book);
            }
        }
    }

    /** By what this replica has seen. A halted or suspect listing's prices are the market only while no other has one. */
    public OptionalInt seen() {
        long cost = market(false);
        cost = cost == NONE ? market(true) : cost;
        return cost == NONE ? OptionalInt.empty() : OptionalInt.of(Math.toIntExact(side.cost(cost)));
    }

    /** The cost of the best offer. With none, the best price on the order's own side stands in, and then the last of each. */
    private long market(boolean withUnsound) {
        long offer = best(withUnsound, side, this::shown);
        // The offer of a silent feed still counts, unless the market has since moved past it.
        long silent = best(
                withUnsound,
                side,
                (book, maker) -> book.stale() && !passed(book, maker, withUnsound) ? book.lastPrice(maker) : 0);
        long cost = Math.min(offer, silent);
        cost = cost == NONE ? best(withUnsound, side.opposite(), this::shown) : cost;
        cost = cost == NONE ? best(withUnsound, side, Book::lastPrice) : cost;
        return cost == NONE ? best(withUnsound, side.opposite(), Book::lastPrice) : cost;
    }

    private boolean passed(Book book, Side maker, boolean withUnsound) {
        long ownSide = best(withUnsound, side.opposite(), this::shown);
        return ownSide != NONE && costOf(book.lastPrice(maker)) <= ownSide;
    }

    /** The best of the books' prices for this taker, as a cost to the order's side. A price of 0 is none. */
    private long best(boolean withUnsound, Side taker, ToIntBiFunction<Book, Side> priceOf) {
        Side maker = outcome.side(taker, Outcome.YES).opposite();
        int best = 0;
        for (Book book : tradable) {
            int price = withUnsound || liquidity.others.counts(book) ? priceOf.applyAsInt(book, maker) : 0;
            best = BestPrice.better(maker, best, price);
        }
        return best == 0 ? NONE : costOf(best);
    }

    private int shown(Book book, Side maker) {
        return liquidity.others.likely(book, maker, desks);
    }

    private long costOf(int yesPrice) {
        return side.cost(Outcome.YES.price(yesPrice, outcome));
    }
}
