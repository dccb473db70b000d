package io.crossvenue.router.archive;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.crossvenue.platform.Tables.Change;
import io.crossvenue.platform.Tables.Table;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FlushPaceTest {
    private static final int MIB = 1 << 20;

    @Test
    void filesAreWrittenSlowlyUnlessRowsComeFast(@TempDir Path folder) {
        RocksTables tables = RocksTables.openOrCreate(folder.resolve("archive"));
        try {
            assertEquals(16, paceMibAfter(tables, 100));
            assertEquals(32, paceMibAfter(tables, 2 * MIB));
            assertEquals(64, paceMibAfter(tables, 10 * MIB));
            assertEquals(16, paceMibAfter(tables, 100));
        } finally {
            tables.close();
        }
    }

    private static long paceMibAfter(RocksTables tables, int bytes) {
        tables.write(List.of(new Change(Table.SERIES, new byte[] {1}, new byte[bytes])));
        tables.sync();
        return tables.paceBytesPerSec() / MIB;
    }
}
