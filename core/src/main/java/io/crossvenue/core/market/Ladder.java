package io.crossvenue.core.market;

import java.util.Arrays;

/** One side of one venue's book, best price first. */
public final class Ladder {
    /** A feed that sends more has its worst levels dropped. */
    private static final int DEPTH_MAX = 1_024;

    private static final int SIZE_BITS = 48;
    private static final long SIZE_MASK = (1L << SIZE_BITS) - 1;

    private final int sign;

    /** The signed price above the size, so that they ascend. An update's cost is its cache misses, and this saves two. */
    private long[] levels = new long[0];

    private int depth;

    Ladder(boolean bids) {
        sign = bids ? -1 : 1;
    }

    public int depth() {
        return depth;
    }

    public int price(int rank) {
        return sign * (int) (levels[rank] >> SIZE_BITS);
    }

    public long size(int rank) {
        return levels[rank] & SIZE_MASK;
    }

    /** 0 if there is no such level. */
    public long sizeAt(int price) {
        for (int rank = 0; rank < depth; rank++) {
            if (price(rank) == price) {
                return size(rank);
            }
        }
        return 0;
    }

    /** Its best levels as they are now. */
    public Ladder copy(int depthMax) {
        Ladder copy = new Ladder(sign < 0);
        copy.depth = Math.min(depth, depthMax);
        copy.levels = Arrays.copyOf(levels, copy.depth);
        return copy;
    }

    void clear() {
        depth = 0;
    }

    /** {@link VenueBooks} has bounded the price and the size. */
    void set(int price, long size) {
        long empty = ((long) sign * price) << SIZE_BITS;
        int rank = 0;
        while (rank < depth && levels[rank] < empty) {
            rank++;
        }
        boolean present = rank < depth && price(rank) == price;
        if (present && size > 0) {
            levels[rank] = empty | size;
        } else if (present) {
            shift(rank + 1, rank);
        } else if (size > 0 && rank < DEPTH_MAX) {
            depth = Math.min(depth, DEPTH_MAX - 1);
            if (depth == levels.length) {
                levels = Arrays.copyOf(levels, Math.max(20, 2 * depth));
            }
            shift(rank, rank + 1);
            levels[rank] = empty | size;
        }
    }

    private void shift(int from, int to) {
        System.arraycopy(levels, from, levels, to, depth - from);
        depth += to - from;
    }
}
