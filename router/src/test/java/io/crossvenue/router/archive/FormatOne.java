package io.crossvenue.router.archive;

import io.crossvenue.core.order.Holding;
import io.crossvenue.core.order.Order;
import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import io.crossvenue.router.Codec;
import java.nio.ByteBuffer;
import java.util.List;

/** Writes the rows that 0.1.0 and 0.2.0 did. {@code StoredFormatsTest} opens their real files. */
final class FormatOne {
    private FormatOne() {}

    static void write(Tables tables, List<Order> orders) {
        put(tables, Rows.FORMAT, new byte[] {1});
        for (Order order : orders) {
            byte[] version = Rows.version(order.version());
            byte[] encoded = Codec.encode(order);
            byte[] row = ByteBuffer.allocate(Long.BYTES + encoded.length)
                    .putLong(0)
                    .put(encoded)
                    .array();
            tables.write(List.of(
                    new Change(Table.SERIES, version, row),
                    new Change(Table.FILTERED, Rows.byKey(order.key()), version)));
            String trader = order.key().trader();
            String contract = order.key().contract();
            put(tables, Rows.byNumber(order.number()), version);
            put(tables, Rows.byTraderAndNumber(trader, order.number()), version);
            put(tables, Rows.traderVersions(trader, order.version()), version);
            put(tables, Rows.traderVersions(trader, order.supersedes()), null);
            byte[] held = tables.get(Table.GENERAL, Rows.holding(trader, contract));
            long before = held == null ? 0 : Codec.decode(held, Holding.class).netYes();
            put(tables, trader, contract, new Holding(before + order.netYesSince(order.supersedes()), order.version()));
            put(tables, Rows.MARKS, Codec.encode(ArchivePosition.NEW.storedThrough(order.version())));
        }
    }

    static void put(Tables tables, String trader, String contract, Holding holding) {
        put(tables, Rows.holding(trader, contract), Codec.encode(holding));
    }

    private static void put(Tables tables, byte[] key, byte[] value) {
        tables.write(List.of(new Change(Table.GENERAL, key, value)));
    }
}
