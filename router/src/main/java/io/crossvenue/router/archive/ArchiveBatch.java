package io.crossvenue.router.archive;

import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Order;
import io.crossvenue.core.order.OrderKey;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import io.crossvenue.router.Codec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One atomic write to the store: orders, the rows that point to them, their holdings and the position. */
final class ArchiveBatch {
    private final Tables tables;
    private final List<Change> changes = new ArrayList<>();
    private final Map<byte[], Holding> holdings = new TreeMap<>(Arrays::compareUnsigned);
    private final TradeTimes tradeTimes;

    ArchiveBatch(Tables tables) {
        this.tables = tables;
        tradeTimes = new TradeTimes(tables);
    }

    /** A corrected order's earlier rows stay in the series, since a peer that copies it needs them for its holdings. */
    void add(Order order, byte[] row) {
        byte[] version = Rows.version(order.version());
        changes.add(new Change(Table.SERIES, version, row));
        tradeTimes.add(order);
        for (OrderKey key : order.keys()) {
            if (order.end() == null || !takenOver(key, order)) {
                changes.add(new Change(Table.FILTERED, Rows.byKey(key), version));
            }
        }
        point(order, version);
        if (order.end() != null) {
            changes.add(new Change(
                    Table.GENERAL, Rows.byTraderAndVersion(order.key().trader(), order.supersedes()), null));
        }
        long change = order.netYesSince(order.supersedes());
        if (change != 0) {
            byte[] key = Rows.holding(order.key().trader(), order.key().contract());
            merge(key, old -> new Holding(old.netYes() + change, order.version()));
        }
    }

    /** The order's own row stays until its file is discarded, and the position hide it. */
    void remove(Order order) {
        byte[] version = Rows.version(order.version());
        for (OrderKey key : order.keys()) {
            // A leader that had already forgotten this order may have let a newer one take its key.
            if (Arrays.equals(tables.get(Table.FILTERED, Rows.byKey(key)), version)) {
                changes.add(new Change(Table.FILTERED, Rows.byKey(key), null));
            }
        }
        // A version with a later correction is kept for its own full time.
        if (Arrays.equals(tables.get(Table.GENERAL, Rows.byNumber(order.number())), version)) {
            point(order, null);
        }
    }

    /** Keeps whichever holding is newer, so an order that a copied holding already counts is not counted again. */
    void merge(byte[] key, UnaryOperator<Holding> next) {
        Holding old = holdings.containsKey(key) ? holdings.get(key) : stored(tables, key);
        Holding offered = next.apply(old);
        if (offered.throughVersion() > old.throughVersion()) {
            holdings.put(key, offered);
        }
    }

    void write(ArchivePosition before, ArchivePosition position) {
        tradeTimes.writeTo(changes);
        tradeTimes.remove(before.removedThrough(), position.removedThrough(), changes);
        holdings.forEach((key, holding) -> changes.add(new Change(Table.GENERAL, key, Codec.encode(holding))));
        changes.add(new Change(Table.GENERAL, Rows.MARKS, Codec.encode(position)));
        tables.write(changes);
    }

    static Holding stored(Tables tables, byte[] key) {
        byte[] holding = tables.get(Table.GENERAL, key);
        return holding == null ? Holding.NONE : Codec.decode(holding, Holding.class);
    }

    private boolean takenOver(OrderKey key, Order order) {
        byte[] holder = tables.get(Table.FILTERED, Rows.byKey(key));
        return holder != null && Rows.longAt(holder) > order.supersedes();
    }

    private void point(Order order, byte @Nullable [] version) {
        String trader = order.key().trader();
        changes.add(new Change(Table.GENERAL, Rows.byNumber(order.number()), version));
        changes.add(new Change(Table.GENERAL, Rows.byTraderAndNumber(trader, order.number()), version));
        changes.add(new Change(Table.GENERAL, Rows.byTraderAndVersion(trader, order.version()), version));
    }
}
