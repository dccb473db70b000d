package io.crossvenue.venue.book;

import io.crossvenue.venue.child.VenueChild;
import io.crossvenue.venue.runtime.VenueClock;
import io.crossvenue.venuefix.orders.Request;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Price-time matching. Every trade is at the resting order's price, and only the desk's trades are reported. */
public final class Matcher {
    private final VenueClock clock;
    private final Books books;
    private final Desk desk;
    private final Predicate<VenueChild> expired;
    private final OtherFirms others;

    /** {@code expired} is given each resting child before it trades, and says whether it has removed it. */
    public Matcher(VenueClock clock, Books books, Desk desk, Predicate<VenueChild> expired, OtherFirms others) {
        this.clock = clock;
        this.expired = expired;
        this.books = books;
        this.desk = desk;
        this.others = others;
    }

    /**
     * Trades a child as far as it goes.
     *
     * @param realShare how much of other firms' size, on each level that it gets to, is really there
     * @param mayTrade says of each of the desk's own orders that it reaches whether the two trade
     * @param makeWay is given each of the others, and says whether it has removed it
     * @return whether it stopped at one of the desk's own orders
     */
    public boolean take(
            VenueChild taker, double realShare, Predicate<VenueChild> mayTrade, Predicate<VenueChild> makeWay) {
        Request.NewOrder order = taker.order();
        int contract = taker.contract();
        BookSide side = books.side(contract, !order.buy());
        int lastThinned = 0;
        while (taker.history().left() > 0 && side.reachedBy(order.price())) {
            int price = side.price(0);
            if (realShare < 1 && price != lastThinned) {
                lastThinned = price;
                long steps = side.others(0) / books.step();
                long real = books.step() * (long) ((double) steps * realShare);
                others.lost(contract, !order.buy(), price, side.others(0) - real);
                side.setOthers(price, real);
            } else if (side.frontChild() != null) {
                VenueChild maker = side.frontChild();
                boolean stands = !expired.test(maker);
                if (stands && mayTrade.test(maker)) {
                    long size = Math.min(taker.history().left(), side.frontSize());
                    side.takeFront(size);
                    desk.filled(taker, price, size, false, maker);
                    desk.filled(maker, price, size, true, taker);
                } else if (stands && !makeWay.test(maker)) {
                    return true;
                }
            } else {
                long size =
                        Math.min(Math.min(taker.history().left(), side.frontSize()), others.nextOrderSize(contract));
                side.takeFront(size);
                others.lost(contract, !order.buy(), price, size);
                desk.filled(taker, price, size, false, null);
            }
        }
        return false;
    }

    /** Trades another firm's order at one instant, and returns what is left of it. */
    public long take(int contract, boolean buy, int limit, long size) {
        long[] left = {size};
        if (books.side(contract, !buy).reachedBy(limit)) {
            clock.atOneInstant(() -> left[0] = match(contract, buy, limit, size));
        }
        return left[0];
    }

    private long match(int contract, boolean buy, int limit, long size) {
        BookSide side = books.side(contract, !buy);
        long left = size;
        while (left > 0 && side.reachedBy(limit)) {
            int price = side.price(0);
            VenueChild maker = side.frontChild();
            if (maker != null && expired.test(maker)) {
                continue;
            }
            long traded = Math.min(left, side.frontSize());
            side.takeFront(traded);
            left -= traded;
            if (maker == null) {
                others.lost(contract, !buy, price, traded);
            } else {
                desk.filled(maker, price, traded, true, null);
            }
        }
        return left;
    }

    /** Hears of the desk's fills, and must add each to its child's history. */
    public interface Desk {
        /** {@code against} is the other side, if that is the desk's too. */
        void filled(VenueChild child, int price, long size, boolean maker, @Nullable VenueChild against);
    }

    /** The firms behind the rest of the book. */
    public interface OtherFirms {
        /** A level's size is several orders. This is the size of the one in front. */
        long nextOrderSize(int contract);

        /** Some of their resting size has traded or vanished. */
        void lost(int contract, boolean bid, int price, long size);
    }
}
