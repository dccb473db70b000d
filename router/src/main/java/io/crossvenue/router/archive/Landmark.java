package io.crossvenue.router.archive;

import io.crossvenue.platform.Tables;
import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import java.util.List;

/**
 * An order that the next opening must find: the newest at this one. Opening rewrites RocksDB's list of files table by
 * table, so a list that is later cut short can forget the series' files alone, and this order is in the newest of those.
 */
final class Landmark {
    private Landmark() {}

    /** Checks the last landmark, and then sets the next. */
    static void checkAndMove(Tables tables, ArchivePosition position) {
        byte[] landmark = tables.get(Table.GENERAL, Rows.LANDMARK);
        if (landmark != null && isKept(landmark, position) && tables.get(Table.SERIES, landmark) == null) {
            throw new Tables.Damaged("the finished order with version " + Rows.longAt(landmark) + " is missing", null);
        }
        move(tables, position);
    }

    /** Sets another if there is none, or if its order has been removed for its age. */
    static void renew(Tables tables, ArchivePosition position) {
        byte[] landmark = tables.get(Table.GENERAL, Rows.LANDMARK);
        if (landmark == null || !isKept(landmark, position)) {
            move(tables, position);
        }
    }

    private static void move(Tables tables, ArchivePosition position) {
        byte[] newest = Rows.version(position.through());
        if (isKept(newest, position) && tables.get(Table.SERIES, newest) != null) {
            tables.write(List.of(new Change(Table.GENERAL, Rows.LANDMARK, newest)));
        }
    }

    private static boolean isKept(byte[] version, ArchivePosition position) {
        return Rows.longAt(version) > position.removedThrough();
    }
}
