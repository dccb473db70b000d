package io.crossvenue.core.lead.liquidity;

import io.crossvenue.core.Time;
import io.crossvenue.core.market.BestPrice;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.market.OwnBook;
import io.crossvenue.core.order.Child;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.plan.OwnSizes;

/**
 * The market: what firms other than the desk and its brokers' customers bid and offer, and whether that is in doubt.
 * Stops, marks, the limit on distance, crossed listings and reports all read it here. Only the planner does not, since
 * one customer may trade with another. All prices are of YES, and a side is the makers'. See journal/one-market.md.
 */
public final class OtherFirms {
    /** For a leader, whose indexes have all of the desk's children. */
    public static final OwnSizes INDEXED = (book, maker, price) -> 0;

    final LookAlikes lookAlikes;

    private final Liquidity liquidity;
    private final FeedDoubts feeds;
    private final LoneLevels loneLevels;

    OtherFirms(Liquidity liquidity, Time time) {
        this.liquidity = liquidity;
        lookAlikes = new LookAlikes(time);
        feeds = new FeedDoubts(liquidity, time);
        loneLevels = new LoneLevels(liquidity, feeds);
    }

    /** Call it as the term begins. */
    public void startTerm() {
        feeds.startTerm();
        lookAlikes.start();
    }

    /** An earlier leader sent the child, so only that leader knows when a feed shows what the child has done. */
    void sentBeforeTerm(Order order, Child child) {
        Book book = child.intent().resting() ? liquidity.bookOf(order, child) : null;
        if (book != null) {
            liquidity.known(book).restedBeforeTerm = true;
        }
    }

    /** The feed has taken so much off a level at which the desk or a customer may rest, and left that size. */
    public void levelFell(Book book, Side maker, int price, long fall, long size) {
        loneLevels.levelFell(book, maker, price, fall, size);
    }

    /** Asks the venues about the children at better prices than this one, where they keep a level in doubt. Each costs a query. */
    public void askAboutDoubts(String contract, Side maker, int betterThan) {
        for (Book book : liquidity.books(contract)) {
            Ladder ladder = book.side(maker);
            for (int rank = 0; counts(book) && rank < ladder.depth(); rank++) {
                int price = ladder.price(rank);
                long shown = ladder.size(rank);
                if (maker.cost(price - betterThan) > 0
                        && shown <= liquidity.own(book).contract().restingSize(book.venue(), maker, price)
                        && mayHave(book, maker, price, shown)) {
                    loneLevels.ask(book, maker, price);
                }
            }
        }
    }

    /** Over all the contract's books, but for those that a feed calls halted and those that are barred as crossed. */
    public BestPrice best(String contract, Side maker) {
        return best(contract, maker, INDEXED);
    }

    /** The same for a standby, whose indexes lack the children of orders that are changing. */
    public BestPrice best(String contract, Side maker, OwnSizes desks) {
        BestPrice best = BestPrice.NONE;
        for (Book book : liquidity.books(contract)) {
            if (counts(book)) {
                best = best.or(on(book, maker, desks), maker);
            }
        }
        return best;
    }

    /** The same for one book, whether or not it counts. */
    BestPrice on(Book book, Side maker, OwnSizes desks) {
        Ladder ladder = book.side(maker);
        int likely = likely(book, maker, desks);
        int unshown = feeds.bestUnshown(book, maker);
        if (book.stale() || feeds.beforeTerm(book)) {
            return new BestPrice(
                    0, likely, BestPrice.better(maker, unshown, ladder.depth() == 0 ? 0 : ladder.price(0)));
        }
        int sure = 0;
        int possible = 0;
        for (int rank = 0; rank < ladder.depth() && sure == 0; rank++) {
            int price = ladder.price(rank);
            long shown = ladder.size(rank);
            if (has(book, maker, price, shown, desks) && !lookAlikes.mayBeDesks(book, maker, price, shown)) {
                sure = price;
            }
            if (possible == 0 && (sure != 0 || mayHave(book, maker, price, shown))) {
                possible = price;
            }
        }
        return new BestPrice(sure, likely, BestPrice.better(maker, unshown, possible));
    }

    /** One book's {@link BestPrice#likely} alone, for what must be answered at once and cannot wait out a doubt. */
    public int likely(Book book, Side maker) {
        return likely(book, maker, INDEXED);
    }

    int likely(Book book, Side maker, OwnSizes desks) {
        Ladder ladder = book.side(maker);
        for (int rank = 0; rank < ladder.depth(); rank++) {
            if (has(book, maker, ladder.price(rank), ladder.size(rank), desks)) {
                return ladder.price(rank);
            }
        }
        return 0;
    }

    /** What is left of a level without the desk's and the customers' children, and the size that has left those unshown. */
    public long size(Book book, Side maker, int price, long shown) {
        OwnBook ours = liquidity.current(book);
        OwnBook customers = ours.customers(book.feed());
        long own = ours.shownAtMost(maker, price) + (customers == null ? 0 : customers.shownAtMost(maker, price));
        return Math.max(0, shown - own);
    }

    boolean counts(Book book) {
        return !book.haltedForAll() && !liquidity.crossed.suspect(book);
    }

    private boolean has(Book book, Side maker, int price, long shown, OwnSizes desks) {
        return size(book, maker, price, shown) > 0 && shown > desks.at(book, maker, price);
    }

    /** False only if the level shows just what the desk has there, and none of that may have gone or be yet to come. */
    private boolean mayHave(Book book, Side maker, int price, long shown) {
        OwnBook ours = liquidity.current(book);
        OwnBook customers = ours.customers(book.feed());
        long notCustomers = customers == null ? shown : customers.othersAtMost(maker, price, shown);
        return shown != ours.contract().restingSize(book.venue(), maker, price)
                || ours.othersAtMost(maker, price, notCustomers) > 0
                || lookAlikes.mayBeOthers(book, maker, price, shown)
                || !loneLevels.confirmed(book, maker, price);
    }
}
