package io.crossvenue.router.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import java.util.ArrayList;
import java.util.List;

/** Finds the traders who have a holding in a contract. The holdings themselves are in the order of their traders. */
final class HolderIndex {
    private static final byte[] NOTHING = {};

    private HolderIndex() {}

    /** Write it with the holding. */
    static Change naming(byte[] holdingKey) {
        List<String> names = Rows.namesInHolding(holdingKey);
        return naming(names.get(0), names.get(1));
    }

    static Change naming(String trader, String contract) {
        return new Change(Table.GENERAL, Rows.holder(contract, trader), NOTHING);
    }

    static List<String> traders(Tables tables, String contract) {
        byte[] from = Rows.holder(contract, "");
        byte[] to = from.clone();
        to[to.length - 1]++;
        List<String> traders = new ArrayList<>();
        tables.scan(
                Table.GENERAL,
                from,
                to,
                (row, value) -> traders.add(new String(row, from.length, row.length - from.length, UTF_8)));
        return traders;
    }

    /** A store of an earlier release has no index. It gets one when it is opened, and again if that is cut short. */
    static void build(Tables tables, HoldingRows holdings) {
        if (tables.get(Table.GENERAL, Rows.HOLDERS_INDEXED) != null) {
            return;
        }
        for (byte[] from = Rows.HOLDINGS_START; from != null; ) {
            ArchiveMessage.Holdings page = holdings.page(from);
            List<Change> changes = new ArrayList<>();
            page.holdings().forEach(held -> changes.add(naming(held.key())));
            from = page.next();
            if (from == null) {
                changes.add(new Change(Table.GENERAL, Rows.HOLDERS_INDEXED, NOTHING));
            }
            tables.write(changes);
        }
    }
}
