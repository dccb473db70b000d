package io.crossvenue.router.archive;

import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import java.util.List;

/**
 * The version of a store's rows. Each row of format 1 is also a row of format 2, of a kind that holds one order. Format 3
 * adds counters of hundredths, and formats 4 and 5 add fields to the rows. So an
 * upgrade is one small write, however large the store, and the old rows go as their orders age.
 */
final class StoreFormat {
    static final int VERSION = 5;

    private StoreFormat() {}

    /** Marks a new store or one of an earlier format as this format, and refuses any other. */
    static void adopt(Tables tables, ArchivePosition position) {
        byte[] format = tables.get(Table.GENERAL, Rows.FORMAT);
        if (format == null && tables.get(Table.GENERAL, Rows.MARKS) != null) {
            throw new Tables.Damaged("the finished orders have lost their first write, and kept later ones", null);
        } else if (format == null || format[0] == 1) {
            tables.write(List.of(
                    new Change(Table.GENERAL, Rows.FORMAT, new byte[] {VERSION}),
                    new Unindexed(position.through(), 0, 0).mark()));
        } else if (format[0] > 1 && format[0] < VERSION) {
            tables.write(List.of(new Change(Table.GENERAL, Rows.FORMAT, new byte[] {VERSION})));
        } else if (format[0] != VERSION) {
            throw new IllegalStateException("the finished orders are in format " + format[0]
                    + ", and this release reads formats up to " + VERSION + "; run the release that wrote them");
        }
    }
}
