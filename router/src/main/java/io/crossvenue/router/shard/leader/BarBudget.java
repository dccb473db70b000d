package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.cancel.IdBars;
import io.crossvenue.core.ledger.CancelCommand;
import io.crossvenue.core.order.OrderKey;

/** How many barred ids one shard keeps for all its traders together. What it keeps of cancel-alls is in proportion. */
record BarBudget(int idsMax) {
    /** Replicas encode every bar once a second, to compare their states. */
    private static final int IDS_MAX = 60_000;

    /** A bar takes up to 400 bytes, and all of them may take a quarter as much as orders. */
    private static final int ORDER_BYTES_PER_ID = 4 * 400;

    static BarBudget beside(OrderBudget orders) {
        return new BarBudget((int) Math.min(IDS_MAX, orders.bytesMax() / ORDER_BYTES_PER_ID));
    }

    /** Half the room goes to whoever comes first. The rest is kept in equal shares, so that no traders can leave another none. */
    void checkId(IdBars bars, OrderKey key, int traders) {
        boolean hasShare = bars.sizeOf(key.trader()) < Math.max(1, idsMax / 2 / Math.max(1, traders));
        if (bars.size() >= (hasShare ? idsMax : idsMax / 2) && bars.untilMicros(key) == 0) {
            throw new Refusal(
                    RefusalCode.TOO_MANY,
                    "no order has this id, and it cannot be barred: this shard has " + bars.size() + " barred ids, and "
                            + bars.sizeOf(key.trader())
                            + " are yours. Each lasts ten minutes. A cancel-all needs no room");
        }
    }

    /** Each takes about twice as much as a bar. */
    int waitingCancelAllsMax() {
        return idsMax / 2;
    }

    /** A cancel-all is never refused for room, so older ones give way. */
    CancelCommand.FoldCancelAlls folding() {
        return new CancelCommand.FoldCancelAlls(idsMax / 3, 5 * idsMax);
    }
}
