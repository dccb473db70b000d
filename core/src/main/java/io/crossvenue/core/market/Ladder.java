package io.crossvenue.core.market;

import java.util.Arrays;

/** One side of one venue's book, best price first. */
public final class Ladder {
    /** A feed that sends more has its worst levels dropped. */
    private static final int DEPTH_MAX = 1_024;

    private final int sign;
    private int[] prices = new int[0];
    private long[] sizes = new long[0];
    private int depth;

    Ladder(boolean bids) {
        sign = bids ? -1 : 1;
    }

    public int depth() {
        return depth;
    }

    public int price(int rank) {
        return prices[rank];
    }

    public long size(int rank) {
        return sizes[rank];
    }

    /** 0 if there is no such level. */
    public long sizeAt(int price) {
        for (int rank = 0; rank < depth; rank++) {
            if (prices[rank] == price) {
                return sizes[rank];
            }
        }
        return 0;
    }

    void clear() {
        depth = 0;
    }

    void set(int price, long size) {
        int rank = 0;
        while (rank < depth && sign * prices[rank] < sign * price) {
            rank++;
        }
        boolean present = rank < depth && prices[rank] == price;
        if (present && size > 0) {
            sizes[rank] = size;
        } else if (present) {
            shift(rank + 1, rank);
        } else if (size > 0 && rank < DEPTH_MAX) {
            depth = Math.min(depth, DEPTH_MAX - 1);
            if (depth == prices.length) {
                prices = Arrays.copyOf(prices, Math.max(20, 2 * depth));
                sizes = Arrays.copyOf(sizes, prices.length);
            }
            shift(rank, rank + 1);
            prices[rank] = price;
            sizes[rank] = size;
        }
    }

    private void shift(int from, int to) {
        System.arraycopy(prices, from, prices, to, depth - from);
        System.arraycopy(sizes, from, sizes, to, depth - from);
        depth += to - from;
    }
}
