package io.crossvenue.router.archive;

import io.crossvenue.core.order.OrderKey;
import io.crossvenue.core.order.PackedOrder;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import io.crossvenue.router.Codec;
import java.util.ArrayList;
import java.util.List;

/** One atomic write to the store: orders, their keys and the position. */
final class ArchiveBatch {
    final List<Change> changes = new ArrayList<>();
    final List<PackedOrder> orders = new ArrayList<>();

    private final Tables tables;
    private final ArchivePosition before;
    private final Unindexed recent;
    private final TradeTimes tradeTimes;

    /** The orders from here on are in no row yet. */
    private int rowStart;

    private int rowBytes;
    private long rowStampMillis;

    ArchiveBatch(Tables tables, ArchivePosition before, Unindexed recent) {
        this.tables = tables;
        this.before = before;
        this.recent = recent;
        tradeTimes = new TradeTimes(tables, changes);
    }

    /** A corrected order's earlier versions stay in the series, since a peer that copies it needs them for its holdings. */
    void add(PackedOrder order, long stampMillis) {
        int length = order.bytes().length;
        if (stampMillis != rowStampMillis || rowBytes + length > OrderRow.BYTES_AIMED_AT) {
            endRow();
        }
        rowStampMillis = stampMillis;
        rowBytes += length;

        orders.add(order);

        tradeTimes.add(order);
        byte[] version = Rows.version(order.version());
        for (OrderKey key : order.keys()) {
            if (!order.corrected() || !takenOver(key, order)) {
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
        if (rowStart < orders.size()) {
            byte[] key = Rows.version(orders.get(orders.size() - 1).version());
            changes.add(new Change(
                    Table.SERIES, key, OrderRow.value(rowStampMillis, orders.subList(rowStart, orders.size()))));
            rowStart = orders.size();
            rowBytes = 0;
        }
    }

    /** A leader that had already forgotten this order may have let a newer one take its key. */
    private boolean takenOver(OrderKey key, PackedOrder order) {
        byte[] holder = tables.get(Table.FILTERED, Rows.byKey(key));
        return holder != null && Rows.longAt(holder) > Math.max(order.supersedes(), before.removedThrough());
    }
}
