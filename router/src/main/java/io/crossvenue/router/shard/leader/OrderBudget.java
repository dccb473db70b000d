package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.ledger.OrderTable;
import io.crossvenue.core.ledger.OrderWeight;
import io.crossvenue.core.order.Order;

/**
 * The bytes of heap that one shard's orders may take. Past it a leader refuses new orders and amendments, each with a
 * {@link Refusal}, and never a cancel or a venue's report.
 */
public record OrderBudget(long bytesMax) {
    /** A router has two ledgers for each shard, and snapshots, copies and its collector need room beside them. */
    private static final int SHARE_OF_HEAP = 5;
    /** An order that weighs this much has been amended many times. */
    private static final long HEAVY_BYTES = 16 << 10;

    /** An equal share for each of the shards that a router holds. */
    public static OrderBudget of(long heapBytes, int shardsHeld) {
        return new OrderBudget(heapBytes / SHARE_OF_HEAP / shardsHeld);
    }

    void checkSubmit(OrderTable orders) {
        require(orders, bytesMax, "open orders");
    }

    /** Much amended orders stop sooner, so that quoting cannot take the last room from new orders. */
    void checkAmendment(OrderTable orders, Order order) {
        boolean heavy = OrderWeight.of(order) >= HEAVY_BYTES;
        require(orders, heavy ? bytesMax / 4 * 3 : bytesMax, heavy ? "much amended orders" : "open orders");
    }

    private static void require(OrderTable orders, long most, String what) {
        if (orders.bytes() >= most) {
            throw new Refusal(
                    Refusal.Kind.UNAVAILABLE,
                    "this shard's orders have taken the " + (most >> 20) + " MB of memory that they may; cancel some "
                            + what + ", or give the routers a larger heap");
        }
    }
}
