package io.crossvenue.core.lead.routing;

import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.money.Dollars;
import io.crossvenue.core.order.Level;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tells how far the market has moved away from one order since it began to wait. A buyer goes by other firms' bids, and
 * a seller by their offers, since the desk's own takers move the other side without any news.
 */
final class RunningPrice {
    private final Liquidity liquidity;
    private final Terms terms;
    private final Map<Book, Integer> pricesBefore = new LinkedHashMap<>();

    RunningPrice(Liquidity liquidity, Order order) {
        this.liquidity = liquidity;
        terms = order.terms();
        for (Book book : liquidity.books(order.key().contract())) {
            Level best = best(book);
            if (best != null) {
                pricesBefore.put(book, best.price());
            }
        }
    }

    /** What most venues have moved by, for each contract. */
    long movedAwayMicros() {
        List<Long> moves = new ArrayList<>();
        pricesBefore.forEach((book, before) -> {
            Level best = best(book);
            if (best != null) {
                moves.add(terms.side().cost(best.price() - before) * Dollars.MICROS_PER_PRICE_UNIT);
            }
        });
        Collections.sort(moves);
        return moves.isEmpty() ? 0 : moves.get((moves.size() - 1) / 2);
    }

    private @Nullable Level best(Book book) {
        return liquidity.othersBest(book, terms.outcome(), terms.side().opposite(), price -> true);
    }
}
