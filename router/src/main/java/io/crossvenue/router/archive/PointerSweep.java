package io.crossvenue.router.archive;

import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Deletes the rows that point only to removed orders. Readers ignore such rows, so this only frees space. It goes round
 * them all in key order, which needs neither the orders nor a search for each row.
 */
final class PointerSweep {
    /** One range for each kind of general row, and then the keys. */
    private static final int RANGES = Rows.POINTERS.length() + 1;

    private PointerSweep() {}

    /** Looks at this many rows, or at all of them once, from where it last stopped. */
    static void step(Tables tables, long removedThrough, int rows, List<Change> changes) {
        byte[] saved = tables.get(Table.GENERAL, Rows.SWEPT_TO);
        int range = saved == null ? 0 : saved[0];
        byte[][] from = {saved == null ? start(0) : Arrays.copyOfRange(saved, 1, saved.length)};
        int[] left = {rows};
        for (int visited = 0; visited <= RANGES && left[0] > 0; visited++) {
            Table table = range == RANGES - 1 ? Table.FILTERED : Table.GENERAL;
            tables.scan(table, from[0], end(range), (key, value) -> {
                if (Rows.numberIn(value) <= removedThrough) {
                    changes.add(new Change(table, key, null));
                }
                from[0] = key;
                return --left[0] > 0;
            });
            if (left[0] > 0) {
                range = (range + 1) % RANGES;
                from[0] = start(range);
            }
        }
        changes.add(new Change(
                Table.GENERAL,
                Rows.SWEPT_TO,
                ByteBuffer.allocate(1 + from[0].length)
                        .put((byte) range)
                        .put(from[0])
                        .array()));
    }

    /** Keys are UTF-8, which has no byte 255. Those that start with a zero are {@link WriteChain}'s. */
    private static byte[] start(int range) {
        return new byte[] {(byte) (range == RANGES - 1 ? 1 : Rows.POINTERS.charAt(range))};
    }

    private static byte[] end(int range) {
        return new byte[] {(byte) (range == RANGES - 1 ? 255 : Rows.POINTERS.charAt(range) + 1)};
    }
}
