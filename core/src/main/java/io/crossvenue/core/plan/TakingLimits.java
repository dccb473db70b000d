package io.crossvenue.core.plan;

import io.crossvenue.core.desk.ListingRules;
import io.crossvenue.core.desk.WorstFill;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Side;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.order.TimeInForce;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the tightest limit at which an order takes a level in one child. A net price is no such limit, since the planner must allow for
 * the worst rounding of the fee. The search is costly and every read of a book needs it for each level, so its results are
 * kept. It serves one thread at a time.
 */
public final class TakingLimits {
    /** With more, all are forgotten. A venue's contracts usually share their rules, and so their two tables. */
    private static final int TABLES_MAX = 128;

    /** A search also learns whether its limit serves sizes up to so many times as large. */
    private static final int SIZES_AHEAD = 64;

    private static final int NONE = -1;

    private final Map<Key, Table> tables = new HashMap<>();

    /** @param taker in the outcome that the venue lists */
    private record Key(ListingRules rules, Side taker) {}

    /** The limits for one side of a book. */
    interface OfLevel {
        /**
         * A price of the outcome. Null if no valid limit takes the level, as when its price and fee come to more than 1.
         *
         * @param size the level's and that of the better levels, which the same child must take first
         */
        @Nullable
        Integer of(int yesPrice, long size);
    }

    OfLevel on(Book book, ListingRules rules, Outcome outcome, Side taker) {
        Outcome listed = book.listing().outcome();
        if (tables.size() > TABLES_MAX) {
            tables.clear();
        }
        Table table = tables.computeIfAbsent(new Key(rules, outcome.side(taker, listed)), Table::new);
        return (yesPrice, size) -> {
            int childPrice = Offer.onTick(book, rules, outcome.side(taker, Outcome.YES), yesPrice);
            int limit = table.limit(book, Outcome.YES.price(childPrice, listed), size);
            return limit == NONE ? null : listed.price(limit, outcome);
        };
    }

    /** The sizes at one price that have the same limit. */
    private record Span(
            long least, long most, int limit, @Nullable Span next) {}

    /** All prices here are the venue's own. */
    private static final class Table {
        private final ListingRules rules;
        private final Side taker;
        /** By a child's price in ticks. */
        private final @Nullable Span[] spans;

        Table(Key key) {
            rules = key.rules;
            taker = key.taker;
            spans = new Span[Dollars.ONE / rules.tick() + 1];
        }

        int limit(Book book, int price, long shown) {
            if (price <= 0 || price >= Dollars.ONE) {
                return NONE;
            }
            long size = Math.max(rules.sizeStep(), rules.tradable(shown));
            Span first = spans[price / rules.tick()];
            for (Span span = first; span != null; span = span.next) {
                if (span.least <= size && size <= span.most) {
                    return span.limit;
                }
            }
            int limit = search(book, price, size);
            int tooTight = limit == NONE ? boldest() : limit - (int) taker.cost(1);
            long least = tooTight < 0 || tooTight > Dollars.ONE ? 0 : admitted(book, price, tooTight, size) + 1;
            long most = limit == NONE ? Long.MAX_VALUE : admitted(book, price, limit, SIZES_AHEAD * size);
            spans[price / rules.tick()] = new Span(least, most, limit, first);
            return limit;
        }

        private int boldest() {
            return taker == Side.BUY ? Dollars.ONE : 0;
        }

        /** The largest child, up to that size, that keeps the limit. */
        private long admitted(Book book, int price, int limit, long size) {
            Terms terms = new Terms(taker, book.listing().outcome(), rules.sizeStep(), limit, TimeInForce.IOC, 0);
            return new WorstFill(rules, book.listing(), terms).sizeAt(price, false, size);
        }

        private int search(Book book, int price, long size) {
            IntPredicate takes = limit -> admitted(book, price, limit, size) == size;
            int enough = boldest();
            int tooTight = Dollars.ONE - enough;
            if (!takes.test(enough)) {
                return NONE;
            }
            while (Math.abs(enough - tooTight) > 1) {
                int middle = (enough + tooTight) / 2;
                if (takes.test(middle)) {
                    enough = middle;
                } else {
                    tooTight = middle;
                }
            }
            return enough;
        }
    }
}
