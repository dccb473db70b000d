package io.crossvenue.venue.feed;

import io.crossvenue.venuefix.feed.Trading;
import java.util.Arrays;

/** Book changes in order, packed two longs each. The engine's loop fills one, and then only the feed's loop reads it. */
final class Changes {
    /** No level has this price, so it marks a contract's close. */
    private static final int CLOSE = 0;

    /** Nor this, so it marks a payout, which stands in place of the size. */
    private static final int PAYOUT = 10_000;

    private long[] packed;
    private int used;

    Changes(int expected) {
        packed = new long[2 * Math.max(4, expected)];
    }

    int count() {
        return used / 2;
    }

    void addLevel(int contract, boolean bid, int price, long size) {
        if (used == packed.length) {
            packed = Arrays.copyOf(packed, 2 * used);
        }
        packed[used++] = ((long) contract << 32) | ((long) price << 1) | (bid ? 1 : 0);
        packed[used++] = size;
    }

    void addClose(int contract) {
        addLevel(contract, false, CLOSE, 0);
    }

    void addPayout(int contract, int payout) {
        addLevel(contract, false, PAYOUT, payout);
    }

    int contract(int change) {
        return (int) (packed[2 * change] >>> 32);
    }

    void write(int change, Subscriber to, int key) {
        int priceAndSide = (int) packed[2 * change];
        if (priceAndSide >> 1 == CLOSE) {
            to.reset(key, Trading.CLOSED);
        } else if (priceAndSide >> 1 == PAYOUT) {
            to.resolved(key, (int) packed[2 * change + 1]);
        } else {
            to.level(key, (priceAndSide & 1) == 1, priceAndSide >> 1, packed[2 * change + 1]);
        }
    }
}
