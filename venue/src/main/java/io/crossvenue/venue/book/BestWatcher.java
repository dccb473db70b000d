package io.crossvenue.venue.book;

/** Hears other firms' best prices after each change of a book, as they truly are. A price of 0 is none. */
public interface BestWatcher {
    void best(String symbol, int bid, int ask);
}
