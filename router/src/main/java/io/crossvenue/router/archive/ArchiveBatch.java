package io.crossvenue.router.archive;

import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import io.crossvenue.router.Codec;
import java.util.ArrayList;
import java.util.List;

/** One atomic write to the store: orders, their keys and the position. */
final class ArchiveBatch {
    final List<Change> changes = new ArrayList<>();
    final List<Order> orders = new ArrayList<>();

    private final Tables tables;
    private final ArchivePosition before;
    private final Unindexed recent;
    private final TradeTimes tradeTimes;

    private final List<byte[]> row = new ArrayList<>();
    private int rowBytes;
    private long rowStampMillis;

    ArchiveBatch(Tables tables, ArchivePosition before, Unindexed recent) {
        this.tables = tables;
        this.before = before;
        this.recent = recent;
        tradeTimes = new TradeTimes(tables, changes);
    }

    /** A corrected order's earlier versions stay in the series, since a peer that copies it needs them for its holdings. */
    void add(Order order, byte[] encoded, long stampMillis) {
        if (stampMillis != rowStampMillis || rowBytes + encoded.length > OrderRow.BYTES_AIMED_AT) {
            endRow();
        }
        rowStampMillis = stampMillis;
        rowBytes += encoded.length;
        row.add(encoded);
        orders.add(order);

        tradeTimes.add(order);
        byte[] version = Rows.version(order.version());
        for (OrderKey key : order.keys()) {
            if (order.end() == null || !takenOver(key, order)) {
                changes.add(new Change(Table.FILTERED, Rows.byKey(key), version));
            }
        }
        if (!recent.fitsARun(order)) {
            new OrderIndexes.Writer(changes).alone(order);
        }
    }

    void write(ArchivePosition position) {
        endRow();
        tradeTimes.endBlock();
        tradeTimes.remove(before.removedThrough(), position.removedThrough());
        changes.add(new Change(Table.GENERAL, Rows.MARKS, Codec.encode(position)));
        tables.write(changes);
    }

    private void endRow() {
        if (!row.isEmpty()) {
            List<Order> inRow = orders.subList(orders.size() - row.size(), orders.size());
            byte[] key = Rows.version(inRow.get(row.size() - 1).version());
            changes.add(new Change(Table.SERIES, key, OrderRow.value(rowStampMillis, inRow, row)));
            row.clear();
            rowBytes = 0;
        }
    }

    /** A leader that had already forgotten this order may have let a newer one take its key. */
    private boolean takenOver(OrderKey key, Order order) {
        byte[] holder = tables.get(Table.FILTERED, Rows.byKey(key));
        return holder != null && Rows.longAt(holder) > Math.max(order.supersedes(), before.removedThrough());
    }
}
