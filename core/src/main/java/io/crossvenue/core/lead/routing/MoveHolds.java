package io.crossvenue.core.lead.routing;

import io.crossvenue.core.lead.liquidity.Liquidity;
import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.Outcome;
import io.crossvenue.core.order.Terms;
import io.crossvenue.core.plan.Offer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The size that orders hold while their resting children come back to take it. Without a hold, every standing order
 * would come back for the same size. Like any waiting order's hold, it yields to earlier orders. The exception is an
 * earlier order that also rests or waits for new size, with a more timid limit: those are served boldest first.
 */
final class MoveHolds {
    private final Liquidity liquidity;
    /** By book, and then by the number of the order. */
    private final Map<Book, NavigableMap<Long, Held>> held = new HashMap<>();

    private record Held(Terms terms, Offer leg) {}

    MoveHolds(Liquidity liquidity) {
        this.liquidity = liquidity;
    }

    void hold(Order order, List<Offer> legs) {
        for (Offer leg : legs) {
            liquidity.holdWhileWaiting(order.id(), order, leg);
            liquidity.own(leg.book()).yieldToEarlier(order.id(), order.number());
            held.computeIfAbsent(leg.book(), first -> new TreeMap<>())
                    .put(order.number(), new Held(order.terms(), leg));
        }
    }

    /** Undoes {@link #hold}, given the same legs. */
    void release(Order order, List<Offer> legs) {
        liquidity.own(order.key().contract()).release(order.id());
        for (Offer leg : legs) {
            held.computeIfPresent(leg.book(), (book, orders) -> {
                orders.remove(order.number());
                return orders.isEmpty() ? null : orders;
            });
        }
    }

    /** How much of the size that later orders hold at this price of YES, for any reason, the taker may have. */
    long yieldedTo(Taker taker, Book book, int price) {
        long size = liquidity.own(book).yieldedTo(taker.number(), taker.side(), price);
        NavigableMap<Long, Held> moving = size > 0 && OrderWork.patient(taker.terms()) ? held.get(book) : null;
        if (moving == null) {
            return size;
        }
        for (Held later : moving.tailMap(taker.number(), false).values()) {
            if (later.terms.yesSide() == taker.side()
                    && taker.side().cost(later.terms.yesLimit() - taker.terms().yesLimit()) > 0) {
                size -= later.leg.sizeAt(Outcome.YES.price(price, later.terms.outcome()));
            }
        }
        return size;
    }
}
