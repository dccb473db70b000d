package io.crossvenue.core.position;

import io.crossvenue.core.order.Fill;
import io.crossvenue.core.order.Order;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;

/** One of an order's fills or corrections, and what it does to a position. */
record OrderTrade(Order order, Fill fill, Posting posting) {
    /** Those that are newer than the version: first the fills, and then the corrections. */
    static List<OrderTrade> after(long version, Order order) {
        List<OrderTrade> trades = new ArrayList<>(0);
        for (int i = firstAfter(order.fills(), Fill::version, version);
                i < order.fills().size();
                i++) {
            Fill fill = order.fills().get(i);
            trades.add(new OrderTrade(order, fill, Posting.of(Booking.of(order.terms(), fill))));
        }
        for (int i = firstAfter(order.corrections(), each -> each.trade().version(), version);
                i < order.corrections().size();
                i++) {
            trades.add(new OrderTrade(order, order.corrections().get(i).trade(), Posting.of(order, i)));
        }
        return trades;
    }

    private static <T> int firstAfter(List<T> trades, ToLongFunction<T> versionOf, long version) {
        int first = trades.size();
        while (first > 0 && versionOf.applyAsLong(trades.get(first - 1)) > version) {
            first--;
        }
        return first;
    }
}
