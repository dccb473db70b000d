package io.crossvenue.core.market;

import io.crossvenue.core.order.Outcome;
import java.util.Arrays;

/**
 * One side of one venue's book, best price first. An update's cost is its cache misses, so all that a usual one needs is in
 * one array, which {@link VenueBooks} reaches without going through the book or this object.
 */
public final class Ladder {
    private static final int SIZE_BITS = 48;
    private static final long SIZE_MASK = (1L << SIZE_BITS) - 1;

    /** This cell holds, from the top, the watched signed price, the flags, the tick and the depth, in 16 bits each. */
    private static final int HEADER = 0;

    private static final int WATCHED_BITS = 1;
    /** Each level is its signed price above its size, so that they ascend. */
    private static final int FIRST_LEVEL = 2;

    private static final int CELLS_IN_A_LINE = 8;
    private static final int FIELD_MASK = 0xFFFF;
    private static final int TICK_SHIFT = 16;
    private static final long BIDS = 1L << 32;
    private static final long LISTED_AS_NO = 1L << 33;

    private long[] cells = new long[FIRST_LEVEL];

    Ladder(boolean bids) {
        cells[HEADER] = bids ? BIDS : 0;
    }

    public int depth() {
        return depth(cells);
    }

    public int price(int rank) {
        return sign(cells) * (int) (cells[FIRST_LEVEL + rank] >> SIZE_BITS);
    }

    public long size(int rank) {
        return cells[FIRST_LEVEL + rank] & SIZE_MASK;
    }

    /** 0 if there is no such level. */
    public long sizeAt(int price) {
        for (int rank = 0; rank < depth(); rank++) {
            if (price(rank) == price) {
                return size(rank);
            }
        }
        return 0;
    }

    /** Its best levels as they are now. */
    public Ladder copy(int depthMax) {
        Ladder copy = new Ladder(false);
        int depth = Math.min(depth(), depthMax);
        copy.cells = Arrays.copyOf(cells, FIRST_LEVEL + depth);
        copy.cells[HEADER] += depth - depth();
        return copy;
    }

    void clear() {
        cells[HEADER] -= depth();
    }

    /** For {@link #setUnnoticed}. {@link #set} may replace the array. */
    long[] cells() {
        return cells;
    }

    /** Says which updates the book must see, besides a first level and each that goes: those off the tick, with size at that price or better, or on these bits. */
    void notice(Outcome listed, int tick, int watchedPrice, long watchedBits) {
        cells[HEADER] = (cells[HEADER] & (BIDS | FIELD_MASK))
                | ((long) tick << TICK_SHIFT)
                | (listed == Outcome.NO ? LISTED_AS_NO : 0)
                | (((long) sign(cells) * watchedPrice) << SIZE_BITS);
        cells[WATCHED_BITS] = watchedBits;
    }

    /** Reads the cache lines that hold the best 15 levels, of a ladder that has been {@link #set}. */
    static long fetch(long[] cells) {
        return cells[HEADER] + cells[CELLS_IN_A_LINE] + cells[2 * CELLS_IN_A_LINE];
    }

    /** Makes an update that the book need not see, and returns true. Otherwise it changes nothing. */
    static boolean setUnnoticed(long[] cells, int venuePrice, long size) {
        long header = cells[HEADER];
        int tick = (int) (header >> TICK_SHIFT) & FIELD_MASK;
        int price = ((header & LISTED_AS_NO) == 0 ? Outcome.YES : Outcome.NO).price(venuePrice, Outcome.YES);
        if (tick == 0
                || venuePrice % tick != 0
                || size <= 0
                || depth(cells) == 0
                || (long) sign(cells) * price <= header >> SIZE_BITS
                || (cells[WATCHED_BITS] & Book.bitOf(price)) != 0
                || isFull(cells)) {
            return false;
        }
        put(cells, price, size);
        return true;
    }

    /** {@link VenueBooks} has bounded the price and the size. */
    void set(int price, long size) {
        if (isFull(cells)) {
            cells = Arrays.copyOf(cells, FIRST_LEVEL + Math.max(20, 2 * depth()));
        }
        put(cells, price, size);
    }

    private static void put(long[] cells, int price, long size) {
        long empty = ((long) sign(cells) * price) << SIZE_BITS;
        int end = FIRST_LEVEL + depth(cells);
        int at = FIRST_LEVEL;
        while (at < end && cells[at] < empty) {
            at++;
        }
        boolean present = at < end && (cells[at] & ~SIZE_MASK) == empty;
        if (present && size > 0) {
            cells[at] = empty | size;
        } else if (present) {
            System.arraycopy(cells, at + 1, cells, at, end - at - 1);
            cells[HEADER]--;
        } else if (size > 0) {
            System.arraycopy(cells, at, cells, at + 1, end - at);
            cells[at] = empty | size;
            cells[HEADER]++;
        }
    }

    private static boolean isFull(long[] cells) {
        return FIRST_LEVEL + depth(cells) == cells.length;
    }

    private static int depth(long[] cells) {
        return (int) cells[HEADER] & FIELD_MASK;
    }

    private static int sign(long[] cells) {
        return (cells[HEADER] & BIDS) == 0 ? 1 : -1;
    }
}
