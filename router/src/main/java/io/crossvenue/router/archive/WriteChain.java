package io.crossvenue.router.archive;

import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Shows whether any write is missing from before the last one, whatever lost it. Each write puts a numbered row and
 * deletes the row of the write before it. A write that is lost therefore leaves its predecessor's row behind for good.
 * Row 0 is put by the first write and never deleted, which shows that the start is there too.
 */
final class WriteChain {
    /** A row outside the series' key order would make all of its files overlap, so {@link Landmark} checks that table. */
    private static final List<Table> CHAINED = List.of(Table.GENERAL, Table.FILTERED);

    /** No row of {@link Rows} starts with this byte. */
    private static final byte PREFIX = 0;

    private static final byte[] EMPTY = {};

    private long last;

    /**
     * Reads where the chain ends. A store that has none yet starts one.
     *
     * @throws Tables.Damaged if it is broken
     */
    WriteChain(Tables tables, String what) {
        List<Long> ends = CHAINED.stream()
                .map(table -> end(tables, table, what))
                .distinct()
                .toList();
        if (ends.size() > 1) {
            throw new Tables.Damaged(what + ": their tables end at different writes, " + ends, null);
        }
        last = ends.get(0);
    }

    /** The changes that link the next write to the last. They must be in that write. */
    List<Change> nextLink() {
        List<Change> link = new ArrayList<>();
        for (Table table : CHAINED) {
            link.add(new Change(table, key(last), last == 0 ? EMPTY : null));
            link.add(new Change(table, key(last + 1), EMPTY));
        }
        last++;
        return link;
    }

    private static long end(Tables tables, Table table, String what) {
        List<Long> rows = new ArrayList<>();
        tables.scan(
                table,
                key(0),
                key(Long.MAX_VALUE),
                (key, none) -> rows.add(ByteBuffer.wrap(key).getLong(1)) && rows.size() < 3);
        if (rows.isEmpty()) {
            return 0;
        }
        if (rows.size() != 2 || rows.get(0) != 0) {
            throw new Tables.Damaged(what + ": a write is missing, and later ones are not", null);
        }
        return rows.get(1);
    }

    private static byte[] key(long number) {
        return ByteBuffer.allocate(1 + Long.BYTES).put(PREFIX).putLong(number).array();
    }
}
