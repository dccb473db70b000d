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

/** One atomic write to the store: orders, the rows that point to them, their holdings and the marks. */
final class Batch {
    private final Tables tables;
    private final List<Change> changes = new ArrayList<>();
    private final Map<byte[], Holding> holdings = new TreeMap<>(Arrays::compareUnsigned);

    Batch(Tables tables) {
        this.tables = tables;
    }

    void add(Order order, byte[] row) {
        byte[] version = Rows.version(order.version());
        changes.add(new Change(Table.SERIES, version, row));
        order.keys().forEach(key -> changes.add(new Change(Table.FILTERED, Rows.byKey(key), version)));
        point(order, version);
        if (order.netYes() != 0) {
            byte[] key = Rows.holding(order.key().trader(), order.key().contract());
            merge(key, old -> new Holding(old.netYes() + order.netYes(), order.version()));
        }
    }

    /** The order's own row stays until its file is discarded, and the marks hide it. */
    void remove(Order order) {
        for (OrderKey key : order.keys()) {
            // A leader that had already forgotten this order may have let a newer one take its key.
            if (Arrays.equals(tables.get(Table.FILTERED, Rows.byKey(key)), Rows.version(order.version()))) {
                changes.add(new Change(Table.FILTERED, Rows.byKey(key), null));
            }
        }
        point(order, null);
    }

    /** Keeps whichever holding is newer, so an order that a copied holding already counts is not counted again. */
    void merge(byte[] key, UnaryOperator<Holding> next) {
        Holding old = holdings.containsKey(key) ? holdings.get(key) : stored(tables, key);
        Holding offered = next.apply(old);
        if (offered.throughVersion() > old.throughVersion()) {
            holdings.put(key, offered);
        }
    }

    void write(Marks marks) {
        holdings.forEach((key, holding) -> changes.add(new Change(Table.GENERAL, key, Codec.encode(holding))));
        changes.add(new Change(Table.GENERAL, Rows.MARKS, Codec.encode(marks)));
        tables.write(changes);
    }

    static Holding stored(Tables tables, byte[] key) {
        byte[] holding = tables.get(Table.GENERAL, key);
        return holding == null ? Holding.NONE : Codec.decode(holding, Holding.class);
    }

    private void point(Order order, byte @Nullable [] version) {
        String trader = order.key().trader();
        changes.add(new Change(Table.GENERAL, Rows.byNumber(order.number()), version));
        changes.add(new Change(Table.GENERAL, Rows.byTraderAndNumber(trader, order.number()), version));
        changes.add(new Change(Table.GENERAL, Rows.byTraderAndVersion(trader, order.version()), version));
    }
}
