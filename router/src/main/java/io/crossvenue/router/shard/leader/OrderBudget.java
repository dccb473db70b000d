package io.crossvenue.router.shard.leader;

import io.crossvenue.core.Refusal;
import io.crossvenue.core.RefusalCode;
import io.crossvenue.core.ledger.OrderTable;
import io.crossvenue.core.ledger.OrderWeight;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.position.Positions;

/**
 * The bytes of heap that one shard's orders may take. Past it a leader refuses new orders and amendments, each with a
 * {@link Refusal}, and never a cancel or a venue's report.
 *
 * @param orderBytesMax what one order may take, since each answer about it and each stream holds all of it as text
 */
public record OrderBudget(long bytesMax, long orderBytesMax) {
    /** A router has two ledgers for each shard, and snapshots, copies and its collector need room beside them. */
    private static final int SHARE_OF_HEAP = 5;
    /** A snapshot, and the log that is copied with it, must fit in one array. Orders weigh more than their encoding. */
    private static final long SHARD_BYTES_MAX = 1 << 30;
    /** An order that weighs this much has been amended many times. */
    private static final long HEAVY_BYTES = 16 << 10;

    private static final int ORDERS_SHARE_OF_HEAP = 128;

    /** The children and steps of an order of this weight still fit in one log entry, as its corrections need. */
    private static final long ORDER_BYTES_MAX = 16 << 20;

    /** An equal share for each of the shards that the fullest router holds. */
    static OrderBudget of(RouterContext context) {
        return of(context.host().heapBytes(), context.shardsHeld().get());
    }

    static OrderBudget of(long heapBytes, int shardsHeld) {
        return new OrderBudget(
                Math.min(SHARD_BYTES_MAX, heapBytes / SHARE_OF_HEAP / shardsHeld),
                Math.min(ORDER_BYTES_MAX, heapBytes / ORDERS_SHARE_OF_HEAP));
    }

    boolean mayGrow(OrderTable orders, Order order) {
        return orders.bytes() < bytesMax && OrderWeight.of(order) < orderBytesMax;
    }

    void checkSubmit(OrderTable orders) {
        require(orders, bytesMax, "open orders");
    }

    /** Positions may take as much again as orders. Past that, traders go on only in the contracts where they have one. */
    void checkPosition(Positions positions, String holder, String contract) {
        if (positions.bytes() >= bytesMax && !positions.of(holder, contract).hasTraded()) {
            throw new Refusal(
                    RefusalCode.NO_CAPACITY,
                    "this shard's positions have taken the " + (bytesMax >> 20)
                            + " MB of memory that they may; retire resolved contracts"
                            + (bytesMax < SHARD_BYTES_MAX ? ", or give the routers a larger heap" : ""));
        }
    }

    /** Much amended orders stop sooner, so that quoting cannot take the last room from new orders. */
    void checkAmendment(OrderTable orders, Order order) {
        boolean heavy = OrderWeight.of(order) >= HEAVY_BYTES;
        require(orders, heavy ? bytesMax / 4 * 3 : bytesMax, heavy ? "much amended orders" : "open orders");
    }

    private void require(OrderTable orders, long most, String what) {
        if (orders.bytes() >= most) {
            throw new Refusal(
                    RefusalCode.NO_CAPACITY,
                    "this shard's orders have taken the " + (most >> 20) + " MB of memory that they may; cancel some "
                            + what + (bytesMax < SHARD_BYTES_MAX ? ", or give the routers a larger heap" : ""));
        }
    }
}
