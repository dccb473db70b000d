package io.crossvenue.venue.market;

import io.crossvenue.venue.book.Books;

/** Both ladders of one contract, placed around its fair price. */
final class Quotes {
    private final Shape shape;
    private final QuoteLadder bids;
    private final QuoteLadder asks;
    private double spread;
    private double offset;

    Quotes(int contract, Books books, Shape shape, QuoteLadder.Poster poster) {
        this.shape = shape;
        reshape();
        int phase = shape.phase();
        int spreadOnTicks = shape.tick * (int) Math.max(1, Math.round(spread / shape.tick));
        bids = new QuoteLadder(contract, true, books.side(contract, true), phase, shape, poster);
        asks = new QuoteLadder(
                contract, false, books.side(contract, false), (phase + spreadOnTicks) % shape.step, shape, poster);
    }

    QuoteLadder side(boolean bid) {
        return bid ? bids : asks;
    }

    /** Draws a new spread, and a new distance from the fair price. They show at the next {@link #follow}. */
    void reshape() {
        spread = shape.spread();
        offset = shape.offset();
    }

    void follow(int fairPrice) {
        double margin = Math.min(Books.DOLLAR / 2.0, spread / 2 + shape.step);
        double mid = Math.max(margin, Math.min(Books.DOLLAR - margin, fairPrice + offset));
        int bid = bids.snap(mid - spread / 2);
        int ask = asks.snap(bid + spread);
        if (ask <= bid) {
            ask += shape.step;
        }
        // The side that retreats goes first, so that other firms never cross each other.
        if (bid > bids.touch()) {
            asks.moveTo(ask);
            bids.moveTo(bid);
        } else {
            bids.moveTo(bid);
            asks.moveTo(ask);
        }
    }
}
