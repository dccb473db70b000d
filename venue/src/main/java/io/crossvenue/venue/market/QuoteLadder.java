package io.crossvenue.venue.market;

import io.crossvenue.venue.book.BookSide;
import io.crossvenue.venue.book.Books;

/** What other firms quote on one side of one contract: evenly spaced levels, outward from the touch. */
final class QuoteLadder {
    private static final int USUAL = 0;
    private static final int QUOTED = 1;
    /** Taken, and not yet back. */
    private static final int MISSING = 2;

    private static final int FIELDS = 3;

    final int contract;
    final boolean bid;
    private final BookSide book;
    private final Shape shape;
    private final Poster poster;
    /** The fields of each level side by side, which makes an update one cache miss instead of three. */
    private final long[] levels;

    private int touch;

    /** Shows nothing until the first {@link #moveTo}. */
    QuoteLadder(int contract, boolean bid, BookSide book, int phase, Shape shape, Poster poster) {
        this.contract = contract;
        this.bid = bid;
        this.book = book;
        this.shape = shape;
        this.poster = poster;
        levels = new long[FIELDS * shape.levels];
        touch = phase - (shape.levels + 2) * shape.step;
    }

    int touch() {
        return touch;
    }

    /** The price on this ladder's grid that is nearest to the one given. */
    int snap(double price) {
        return touch + (int) Math.round((price - touch) / shape.step) * shape.step;
    }

    /** Levels that stay within the ladder keep their size. */
    void moveTo(int newTouch) {
        int count = shape.levels;
        int shift = Math.max(-count, Math.min(count, level(newTouch)));
        int moved = Math.abs(shift);
        int firstDropped = shift > 0 ? 0 : count - moved;
        for (int level = firstDropped; level < firstDropped + moved; level++) {
            post(level, 0);
        }
        System.arraycopy(
                levels, FIELDS * Math.max(0, shift), levels, FIELDS * Math.max(0, -shift), FIELDS * (count - moved));
        touch = newTouch;
        int firstNew = shift > 0 ? count - moved : 0;
        for (int level = firstNew; level < firstNew + moved; level++) {
            int at = FIELDS * level;
            levels[at + USUAL] = shape.levelSize();
            levels[at + QUOTED] = levels[at + USUAL];
            levels[at + MISSING] = 0;
            show(level);
        }
    }

    /** Changes a level's size a little, or now and then entirely. One that has been emptied waits for its refill. */
    void churn(int level, boolean renew) {
        int at = FIELDS * level;
        long missing = levels[at + MISSING];
        if (levels[at + QUOTED] > missing && Books.inRange(price(level))) {
            if (renew && missing == 0) {
                levels[at + USUAL] = shape.levelSize();
            }
            long size = Math.max(missing + shape.sizeStep, shape.near(levels[at + USUAL]));
            levels[at + QUOTED] = size == levels[at + QUOTED] ? size + shape.sizeStep : size;
            // A level that is already showing crosses nothing, so the other side need not be looked at.
            book.setOthers(price(level), levels[at + QUOTED] - missing);
        }
    }

    /** Notes size that has already left the book. */
    void lose(int price, long size) {
        levels[FIELDS * level(price) + MISSING] += size;
    }

    void refill(int price, long size) {
        int level = level(price);
        if (level >= 0 && level < shape.levels && levels[FIELDS * level + MISSING] > 0) {
            levels[FIELDS * level + MISSING] -= Math.min(size, levels[FIELDS * level + MISSING]);
            show(level);
        }
    }

    private void show(int level) {
        post(level, levels[FIELDS * level + QUOTED] - levels[FIELDS * level + MISSING]);
    }

    private void post(int level, long size) {
        if (Books.inRange(price(level))) {
            poster.post(this, price(level), size);
        }
    }

    private int price(int level) {
        return touch + (bid ? -level : level) * shape.step;
    }

    private int level(int price) {
        return (bid ? touch - price : price - touch) / shape.step;
    }

    /** Puts a ladder's size in the book. */
    interface Poster {
        void post(QuoteLadder ladder, int price, long size);
    }
}
