package io.crossvenue.router.archive;

import io.crossvenue.core.order.Order;
import io.crossvenue.router.Codec;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** An order's row: the store's clock when the order arrived, then the order as {@link Codec} writes it. */
final class OrderRow {
    private OrderRow() {}

    static byte[] row(long stampMillis, byte[] order) {
        return ByteBuffer.allocate(Long.BYTES + order.length)
                .putLong(stampMillis)
                .put(order)
                .array();
    }

    static long stampMillis(byte[] row) {
        return Rows.longAt(row);
    }

    static byte[] encoded(byte[] row) {
        return Arrays.copyOfRange(row, Long.BYTES, row.length);
    }

    static Order order(byte[] row) {
        return Codec.decode(encoded(row), Order.class);
    }
}
