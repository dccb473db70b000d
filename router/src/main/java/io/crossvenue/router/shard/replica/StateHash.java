package io.crossvenue.router.shard.replica;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.ledger.LedgerState;
import io.crossvenue.core.ledger.OrderImage;
import io.crossvenue.router.Codec;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * A hash of a ledger: the sum of one for each order, each row of the desk's large tables, and each other part. Open orders and
 * those rows cost nothing until they change. The hash depends on the state alone, not on whether that came from a snapshot or from the log. Used on one thread.
 */
final class StateHash {
    private OrderImage orders = OrderImage.EMPTY;
    private long[] bySlot = {};
    private Desk desk = Desk.EMPTY;
    private long deskHash;
    private long rowsHash;
    private long ordersHash;

    /** Each call must be for the same ledger, at a later moment. */
    long update(OrderImage newOrders, Desk newDesk, LedgerState rest) {
        if (bySlot.length < newOrders.slots()) {
            bySlot = Arrays.copyOf(bySlot, 2 * newOrders.slots());
        }
        newOrders.forEachChangeSince(orders, (bytes, slot) -> {
            long hash = ofBytes(bytes, 0, bytes.length);
            ordersHash += hash - bySlot[slot];
            bySlot[slot] = hash;
        });
        orders = newOrders;
        if (!newDesk.equals(desk)) {
            newDesk.compareRows(
                    desk, (old, now) -> rowsHash += (now == null ? 0 : of(now)) - (old == null ? 0 : of(old)));
            desk = newDesk;
            deskHash = of(List.of(desk.version(), desk.kills(), desk.limits(), desk.venues()));
        }
        long[] ended = {0};
        newOrders.forEachEnded((bytes, start, length) -> ended[0] += ofBytes(bytes, start, length));
        return ordersHash + ended[0] + deskHash + rowsHash + of(rest);
    }

    private static long of(Object value) {
        byte[] bytes = Codec.encode(value);
        return ofBytes(bytes, 0, bytes.length);
    }

    /** Two checksums make 64 bits, which are 0 for no bytes. This guards against faults, not against forgery. */
    static long ofBytes(byte[] bytes, int start, int length) {
        CRC32C high = new CRC32C();
        CRC32 low = new CRC32();
        high.update(bytes, start, length);
        low.update(bytes, start, length);
        return (high.getValue() << Integer.SIZE | low.getValue()) * 0x9E3779B97F4A7C15L;
    }
}
