package io.crossvenue.core.market;

import io.crossvenue.core.order.Side;

/** Remembers other firms' best price on one side of a book, for when that side shows none. */
final class LastPrice {
    private final Side maker;

    /** The size that the desk has put at each price, since that level last went. */
    private final PriceTotals own = new PriceTotals();

    private int price;
    private long batch = -1;

    LastPrice(Side maker) {
        this.maker = maker;
    }

    /** 0 if no level of another firm's has ever gone. */
    int price() {
        return price;
    }

    void ownAt(int level, long size) {
        own.add(level, size);
    }

    /** A side that empties in one batch of the feed does so level by level, in any order, so the best of them counts. */
    void gone(int level, long size, long feedBatch) {
        long ours = own.at(level);
        if (ours > 0) {
            own.add(level, -ours);
        }
        if (size > ours) {
            remember(level, feedBatch);
        }
    }

    /** The whole side is about to be forgotten. The desk's children stay where they are. */
    void cleared(Ladder ladder, long feedBatch) {
        for (int rank = 0; rank < ladder.depth(); rank++) {
            if (ladder.size(rank) > own.at(ladder.price(rank))) {
                remember(ladder.price(rank), feedBatch);
                return;
            }
        }
    }

    private void remember(int level, long feedBatch) {
        if (feedBatch != batch || maker.cost(level - price) > 0) {
            price = level;
            batch = feedBatch;
        }
    }
}
