package io.crossvenue.core.lead.release;

import io.crossvenue.core.Time;
import io.crossvenue.core.lead.jobs.Decisions;
import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.BestPrice;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.market.Ladder;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/** One contract's waiting stops, by price. A book's change is compared with the nearest stop alone, however many wait. */
final class ContractStops implements Book.BestWatcher {
    /** Changes are gathered for this long, so that a hot contract is not looked at as often as its feeds change. */
    private static final long GATHER_NS = Time.MILLIS;
    /** Nothing announces the end of a doubt. */
    private static final long DOUBT_NS = 20 * Time.MILLIS;

    /** A doubt that holds a reached stop back is put to its venue this often. */
    private static final long ASK_EVERY_NS = 500 * Time.MILLIS;

    private final String contract;
    private final Context context;
    // The orders' numbers, by the cost of their stop in YES. The market reaches the lowest first.
    private final NavigableMap<Long, NavigableSet<Long>> buys = new TreeMap<>();
    private final NavigableMap<Long, NavigableSet<Long>> sells = new TreeMap<>();
    private long nearestBuy = Long.MAX_VALUE;
    private long nearestSell = Long.MAX_VALUE;
    private List<Book> watched = List.of();
    private boolean lookDue;
    private final Map<Side, Long> askedNs = new EnumMap<>(Side.class);

    /** What all of a leader's contracts share. */
    record Context(
            Liquidity liquidity,
            Decisions decisions,
            Time time,
            long quietUntilNs,
            Consumer<List<StopTriggers.Reached>> reach) {}

    ContractStops(String contract, Context context) {
        this.contract = contract;
        this.context = context;
    }

    boolean isEmpty() {
        return buys.isEmpty() && sells.isEmpty();
    }

    void add(Order order) {
        stopsOf(order.terms().yesSide())
                .computeIfAbsent(cost(order.terms()), first -> new TreeSet<>())
                .add(order.number());
        noteNearest();
    }

    void remove(Order order) {
        stopsOf(order.terms().yesSide()).computeIfPresent(cost(order.terms()), (cost, orders) -> {
            orders.remove(order.number());
            return orders.isEmpty() ? null : orders;
        });
        noteNearest();
    }

    void close() {
        watched.forEach(book -> book.watchBest(null));
        watched = List.of();
    }

    /** Hands over the stops that the market has reached, and watches the books for the rest. */
    void look() {
        if (isEmpty()) {
            return;
        }
        List<Book> books = context.liquidity.books(contract);
        if (!books.equals(watched)) {
            close();
            watched = books;
            books.forEach(book -> book.watchBest(this));
        }
        long quietNs = context.quietUntilNs - context.time.nowNs();
        if (quietNs > 0) {
            lookSoon(quietNs);
            return;
        }
        List<StopTriggers.Reached> reached = new ArrayList<>(0);
        look(Side.BUY, reached);
        look(Side.SELL, reached);
        if (!reached.isEmpty()) {
            context.reach.accept(reached);
        }
    }

    private void look(Side taker, List<StopTriggers.Reached> reached) {
        if (stopsOf(taker).isEmpty()) {
            return;
        }
        // A trigger cannot be undone. Some firm must surely quote, and every price that may be the best must reach the
        // stop.
        BestPrice best = context.liquidity.others.best(contract, taker.opposite());
        if (best.sure() != 0) {
            NavigableMap<Long, NavigableSet<Long>> passed = stopsOf(taker).headMap(taker.cost(best.possible()), true);
            passed.values().forEach(orders -> reached.add(new StopTriggers.Reached(orders, best.likely())));
            passed.clear();
            noteNearest();
        }
        if (best.inDoubt() && (best.sure() == 0 || taker.cost(best.sure()) >= nearest(taker))) {
            lookSoon(DOUBT_NS);
            if (best.sure() != 0) {
                askAboutDoubts(taker);
            }
        }
    }

    private void askAboutDoubts(Side taker) {
        Long lastNs = askedNs.get(taker);
        if (lastNs == null || context.time.nowNs() - lastNs >= ASK_EVERY_NS) {
            askedNs.put(taker, context.time.nowNs());
            context.liquidity.others.askAboutDoubts(contract, taker.opposite(), (int) taker.cost(nearest(taker)));
        }
    }

    @Override
    public void bestMayHaveChanged(Book book, Side maker) {
        Side taker = maker.opposite();
        long nearest = nearest(taker);
        if (lookDue || nearest == Long.MAX_VALUE) {
            return;
        }
        context.decisions.guard(() -> {
            Ladder ladder = book.side(maker);
            if (ladder.depth() == 0
                    || taker.cost(ladder.price(0)) >= nearest
                    || book.halted()
                    || context.liquidity.others.likely(book, maker) != ladder.price(0)) {
                lookSoon(GATHER_NS);
            }
        });
    }

    private void lookSoon(long delayNs) {
        if (!lookDue) {
            lookDue = true;
            context.time.after(
                    delayNs,
                    () -> context.time.inSlices(() -> {
                        lookDue = false;
                        look();
                        return false;
                    }));
        }
    }

    private void noteNearest() {
        nearestBuy = buys.isEmpty() ? Long.MAX_VALUE : buys.firstKey();
        nearestSell = sells.isEmpty() ? Long.MAX_VALUE : sells.firstKey();
    }

    private long nearest(Side taker) {
        return taker == Side.BUY ? nearestBuy : nearestSell;
    }

    private NavigableMap<Long, NavigableSet<Long>> stopsOf(Side taker) {
        return taker == Side.BUY ? buys : sells;
    }

    private static long cost(Terms terms) {
        return terms.yesSide()
                .cost(terms.outcome().price(terms.options().extra().stopPrice(), Outcome.YES));
    }
}
