package io.crossvenue.router.shard.replica;

import io.crossvenue.core.desk.Desk;
import io.crossvenue.core.ledger.LedgerState;
import io.crossvenue.core.ledger.OrderImage;
import io.crossvenue.router.Codec;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;

/**
 * A hash of a ledger: the sum of one for each order, each row of its large tables, and each other part. Open orders and
 * those rows cost nothing until they change. The hash depends on the state alone, not on whether that came from a snapshot or from the log. Used on one thread.
 */
final class StateHash {
    private final Map<Integer, Rows> tables = new HashMap<>();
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
            long now = ofBytes(bytes, 0, bytes.length);
            ordersHash += now - bySlot[slot];
            bySlot[slot] = now;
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
        long hash = ordersHash + ended[0] + deskHash + rowsHash + of(rest.withoutTables());
        for (int i = 0; i < rest.tables().size(); i++) {
            hash += tables.computeIfAbsent(i, first -> new Rows())
                    .update(rest.tables().get(i));
        }
        return hash;
    }

    /** The hash of a list of immutable rows. It encodes only those that were not in their places the last time. */
    static final class Rows {
        private List<?> last = List.of();
        private long[] hashes = {};

        @SuppressWarnings("ReferenceEquality") // Comparing the rows themselves would read them all.
        long update(List<?> rows) {
            if (hashes.length < rows.size()) {
                hashes = Arrays.copyOf(hashes, 2 * rows.size());
            }
            long hash = 0;
            for (int i = 0; i < rows.size(); i++) {
                if (i >= last.size() || last.get(i) != rows.get(i)) {
                    hashes[i] = of(rows.get(i));
                }
                hash = 31 * hash + hashes[i];
            }
            last = rows;
            return hash;
        }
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
