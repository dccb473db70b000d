package io.crossvenue.router.archive;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.router.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * A row of the series: consecutive orders, under the version of the last. It holds the store's clock when they arrived,
 * a zero byte, their highest number, their count, each one's version and end, and then the encoded orders. A row of
 * format 1 is the clock and one encoded order, which never starts with a zero.
 */
final class OrderRow {
    /** Reading one order reads its whole row. */
    static final int BYTES_AIMED_AT = 4 << 10;

    private static final int MARK_AT = Long.BYTES;
    private static final int HIGHEST_AT = MARK_AT + 1;
    private static final int COUNT_AT = HIGHEST_AT + Long.BYTES;
    private static final int LIST_AT = COUNT_AT + Integer.BYTES;
    private static final int ENTRY_BYTES = Long.BYTES + Integer.BYTES;

    private final long lastVersion;
    private final ByteBuffer row;
    private final boolean single;

    OrderRow(byte[] key, byte[] value) {
        lastVersion = Rows.longAt(key);
        row = ByteBuffer.wrap(value);
        single = value[MARK_AT] != 0;
    }

    static byte[] value(long stampMillis, List<PackedOrder> orders) {
        int end = LIST_AT + ENTRY_BYTES * orders.size();
        int length = end;
        long highest = 0;
        for (PackedOrder order : orders) {
            length += order.bytes().length;
            highest = Math.max(highest, order.number());
        }
        ByteBuffer row = ByteBuffer.allocate(length)
                .putLong(stampMillis)
                .put((byte) 0)
                .putLong(highest)
                .putInt(orders.size());
        for (PackedOrder order : orders) {
            end += order.bytes().length;
            row.putLong(order.version()).putInt(end);
        }
        orders.forEach(order -> row.put(order.bytes()));
        return row.array();
    }

    long stampMillis() {
        return row.getLong(0);
    }

    long lastVersion() {
        return lastVersion;
    }

    long highestNumber() {
        return single ? order(0).number() : row.getLong(HIGHEST_AT);
    }

    int count() {
        return single ? 1 : row.getInt(COUNT_AT);
    }

    long version(int index) {
        return single ? lastVersion : row.getLong(LIST_AT + ENTRY_BYTES * index);
    }

    /** Negative if the row lacks it. */
    int indexOf(long version) {
        int index = count() - 1;
        while (index >= 0 && version(index) != version) {
            index--;
        }
        return index;
    }

    byte[] encoded(int index) {
        return single
                ? Arrays.copyOfRange(row.array(), MARK_AT, row.limit())
                : Arrays.copyOfRange(
                        row.array(), index == 0 ? LIST_AT + ENTRY_BYTES * count() : end(index - 1), end(index));
    }

    Order order(int index) {
        return Codec.decode(encoded(index), Order.class);
    }

    PackedOrder packed(int index) {
        byte[] encoded = encoded(index);
        return new PackedOrder(Codec.decode(encoded, Order.class), encoded);
    }

    private int end(int index) {
        return row.getInt(LIST_AT + ENTRY_BYTES * index + Long.BYTES);
    }
}
