package io.crossvenue.api.http;

import io.crossvenue.core.order.Order;
import io.crossvenue.router.front.Cursor;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/**
 * The rows that were booked between two cursors, in the order of booking. Every fill and correction carries the version
 * of its shard that booked it, which is the same on every replica, so exports that share a cursor share no row.
 */
final class BookedRows implements ExportRows {
    private static final int BYTES_IN_MEMORY = 2 << 20;
    private static final int CHARS_AT_ONCE = 64 << 10;

    private final Cursor after;
    private final Cursor through;
    private final ToIntFunction<Order> shardOf;

    /** The last order that is met may hold the first row, so all are held back. */
    private final BookingSorter sorter = new BookingSorter(BYTES_IN_MEMORY);

    BookedRows(Cursor after, Cursor through, ToIntFunction<Order> shardOf) {
        this.after = after;
        this.through = through;
        this.shardOf = shardOf;
    }

    @Override
    public String add(List<Order> orders) throws IOException {
        for (Order order : orders) {
            int shard = shardOf.applyAsInt(order);
            Map<BookingSorter.Place, StringBuilder> bookings = new HashMap<>();
            FillRows.append(
                    trade -> bookings.computeIfAbsent(
                            new BookingSorter.Place(trade.atMicros(), shard, trade.version()),
                            place -> new StringBuilder()),
                    order,
                    trade -> !after.covers(shard, trade.version()) && through.covers(shard, trade.version()));
            for (Map.Entry<BookingSorter.Place, StringBuilder> booking : bookings.entrySet()) {
                sorter.add(booking.getKey(), booking.getValue().toString());
            }
        }
        return "";
    }

    @Override
    public String takeHeld() throws IOException {
        return sorter.take(CHARS_AT_ONCE);
    }

    @Override
    public void close() throws IOException {
        sorter.close();
    }
}
