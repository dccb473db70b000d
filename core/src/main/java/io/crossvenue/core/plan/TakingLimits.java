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
 * Finds the tightest limit at which an order takes a level with at most a few crumbs. A net price is no such limit, since the planner must allow for
 * the worst rounding of the fee. The search is costly and every read of a book needs it for each level, so its results are
 * kept. It serves one thread at a time.
 */
public final class TakingLimits {
    /** With more, all are forgotten. A venue's contracts usually share their rules, and so their two tables. */
    private static final int TABLES_MAX = 128;

    private static final long CRUMBS_MAX = 32;
    private static final short UNKNOWN = 0;
    private static final short NONE = -1;

    private final Map<Key, Table> tables = new HashMap<>();

    /** @param taker in the outcome that the venue lists */
    private record Key(ListingRules rules, Side taker) {}

    /** The limits for one side of a book. */
    interface OfLevel {
        /** A price of the outcome. Null if no valid limit takes the level, as when its price and fee come to more than 1. */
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

    /** All prices here are the venue's own. */
    private static final class Table {
        private final ListingRules rules;
        private final Side taker;
        /** By a child's price in ticks, and then by the steps of size that it needs: the limit plus 1, or a constant above. */
        private final short[] @Nullable [] cells;

        Table(Key key) {
            rules = key.rules;
            taker = key.taker;
            cells = new short[Dollars.ONE / rules.tick() + 1][];
        }

        int limit(Book book, int price, long size) {
            if (price <= 0 || price >= Dollars.ONE) {
                return NONE;
            }
            short[] row = cells[price / rules.tick()];
            if (row == null) {
                row = new short[stepsNeeded(Long.MAX_VALUE)];
                cells[price / rules.tick()] = row;
            }
            int steps = stepsNeeded(rules.tradable(size));
            short cell = row[steps - 1];
            if (cell == UNKNOWN) {
                int limit = search(book, price, steps * rules.sizeStep());
                cell = limit == NONE ? NONE : (short) (limit + 1);
                row[steps - 1] = cell;
            }
            return cell == NONE ? NONE : cell - 1;
        }

        private int stepsNeeded(long size) {
            long bite = Math.max(1, Math.min(Offer.BITE_MIN, -Math.floorDiv(-size, CRUMBS_MAX)));
            return (int) -Math.floorDiv(-bite, rules.sizeStep());
        }

        private int search(Book book, int price, long size) {
            Outcome listed = book.listing().outcome();
            IntPredicate takes = limit -> {
                Terms terms = new Terms(taker, listed, size, limit, TimeInForce.IOC, 0);
                return new WorstFill(rules, book.listing(), terms).sizeAt(price, false, size) == size;
            };

            int enough = taker == Side.BUY ? Dollars.ONE : 0;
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
