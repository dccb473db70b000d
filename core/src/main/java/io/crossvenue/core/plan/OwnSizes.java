package io.crossvenue.core.plan;

import io.crossvenue.core.market.Book;
import io.crossvenue.core.order.Side;

/** How much the desk has resting at a price of YES on one side of a book. */
@FunctionalInterface
public interface OwnSizes {
    long at(Book book, Side maker, int price);
}
