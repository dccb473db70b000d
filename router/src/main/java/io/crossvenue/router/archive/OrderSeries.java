package io.crossvenue.router.archive;

import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Table;
import io.crossvenue.router.Codec;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the orders themselves, by version. It still finds removed ones whose file has not been discarded. */
final class OrderSeries {
    private static final byte[] END = Rows.version(Long.MAX_VALUE);

    private static final int LONG_ORDER_BYTES = 32 << 10;

    private final Tables tables;

    /** By version. Those who ask about one long order share a copy, which may take megabytes, for as long as any holds it. */
    private final Map<Long, WeakReference<Order>> longOrders = new ConcurrentHashMap<>();

    /** Orders that are read one after another are often neighbours, and a row never changes. */
    private volatile @Nullable OrderRow lastRead;

    OrderSeries(Tables tables) {
        this.tables = tables;
    }

    /** Hears orders until it returns false. */
    interface OrderVisitor {
        boolean visit(OrderRow row, int index);
    }

    /** Visits the rows that end after the version, until the visitor returns false. */
    void rowsAfter(long version, Predicate<OrderRow> visitor) {
        if (version < Long.MAX_VALUE) {
            tables.scan(
                    Table.SERIES, Rows.version(version + 1), END, (key, row) -> visitor.test(new OrderRow(key, row)));
        }
    }

    void ordersAfter(long version, OrderVisitor visitor) {
        rowsAfter(version, row -> {
            for (int i = 0; i < row.count(); i++) {
                if (row.version(i) > version && !visitor.visit(row, i)) {
                    return false;
                }
            }
            return true;
        });
    }

    boolean has(long version) {
        return rowOf(version) != null;
    }

    @Nullable
    Order at(long version) {
        WeakReference<Order> shared = longOrders.get(version);
        Order order = shared == null ? null : shared.get();
        return order != null ? order : decode(version);
    }

    private @Nullable Order decode(long version) {
        byte[] encoded = encodedAt(version);
        if (encoded == null) {
            return null;
        }
        Order order = Codec.decode(encoded, Order.class);
        if (encoded.length >= LONG_ORDER_BYTES) {
            longOrders.values().removeIf(each -> each.refersTo(null));
            longOrders.put(version, new WeakReference<>(order));
        }
        return order;
    }

    byte @Nullable [] encodedAt(long version) {
        OrderRow row = rowOf(version);
        return row == null ? null : row.encoded(row.indexOf(version));
    }

    private @Nullable OrderRow rowOf(long version) {
        OrderRow[] row = {lastRead};
        if (row[0] == null || row[0].indexOf(version) < 0) {
            rowsAfter(version - 1, first -> {
                row[0] = first;
                return false;
            });
            lastRead = row[0];
        }
        return row[0] == null || row[0].indexOf(version) < 0 ? null : row[0];
    }
}
