package io.crossvenue.router.archive;

import io.crossvenue.core.order.OrderTraits;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.platform.Tables;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The sieve's rows for some stored orders, before they are written. The writer adds, and any thread reads.
 *
 * <p>A block's row has the earliest and latest entry of its orders. Then, for each, it has {@link OrderTraits}, and four bytes with a hash of
 * the clientOrderId above the order's place in the block. A stretch's row has the same two times and its first version.
 */
final class SieveRows {
    /** A block is the orders whose numbers differ only in so many low bits. */
    static final int BLOCK_BITS = 10;

    static final int PLACE = (1 << BLOCK_BITS) - 1;
    static final int TIMES_BYTES = 2 * Long.BYTES;
    static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    /** A stretch is so many orders that were stored one after another. */
    private static final int STRETCH = 2_048;

    private final NavigableMap<Long, ByteBuffer> blocks = new TreeMap<>();
    private final List<Stretch> stretches = new ArrayList<>();
    private int size;

    private static final class Stretch {
        final ByteBuffer row = newRow(Long.BYTES);
        long lastVersion;
    }

    static int idBits(String clientOrderId) {
        return (int) OrderTraits.hash(clientOrderId) & ~PLACE;
    }

    synchronized void add(PackedOrder order) {
        long block = order.number() >> BLOCK_BITS;
        ByteBuffer row = blocks.computeIfAbsent(block, first -> newRow(ENTRY_BYTES));
        if (row.remaining() < ENTRY_BYTES) {
            row = ByteBuffer.allocate(8 * row.capacity()).put(row.flip());
            blocks.put(block, row);
        }
        row.putLong(order.traits()).putInt(idBits(order.key().clientOrderId()) | (int) (order.number() & PLACE));
        widen(row, order.createdAtMicros());

        if (size++ % STRETCH == 0) {
            stretches.add(new Stretch());
            newest().row.putLong(order.version());
        }
        newest().lastVersion = order.version();
        widen(newest().row, order.createdAtMicros());
    }

    synchronized int size() {
        return size;
    }

    synchronized List<Long> blockNumbers() {
        return List.copyOf(blocks.keySet());
    }

    /** The rows of these blocks, highest first. */
    synchronized Deque<Map.Entry<Long, byte[]>> blocks(long lowest, long highest) {
        Deque<Map.Entry<Long, byte[]>> rows = new ArrayDeque<>();
        blocks.subMap(lowest, true, highest, true).forEach((block, row) -> rows.push(Map.entry(block, bytes(row))));
        return rows;
    }

    /** By their last versions. */
    synchronized NavigableMap<Long, byte[]> stretches() {
        NavigableMap<Long, byte[]> rows = new TreeMap<>();
        stretches.forEach(stretch -> rows.put(stretch.lastVersion, bytes(stretch.row)));
        return rows;
    }

    synchronized void writeTo(List<Tables.Change> changes) {
        stretches()
                .forEach((last, row) -> changes.add(new Tables.Change(Tables.Table.GENERAL, Rows.stretch(last), row)));
        blocks.forEach((block, row) -> changes.add(
                new Tables.Change(Tables.Table.GENERAL, Rows.sieve(block, newest().lastVersion), bytes(row))));
    }

    private Stretch newest() {
        return stretches.get(stretches.size() - 1);
    }

    private static ByteBuffer newRow(int room) {
        return ByteBuffer.allocate(TIMES_BYTES + room).putLong(Long.MAX_VALUE).putLong(Long.MIN_VALUE);
    }

    private static void widen(ByteBuffer row, long micros) {
        row.putLong(0, Math.min(row.getLong(0), micros)).putLong(Long.BYTES, Math.max(row.getLong(Long.BYTES), micros));
    }

    private static byte[] bytes(ByteBuffer row) {
        byte[] written = new byte[row.position()];
        row.get(0, written);
        return written;
    }
}
