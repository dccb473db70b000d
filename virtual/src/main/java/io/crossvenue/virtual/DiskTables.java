package io.crossvenue.virtual;

import io.crossvenue.platform.Disk;
import io.crossvenue.platform.Tables;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Tables for the simulator, where RocksDB's threads and files cannot go: sorted maps, and a checksummed journal of the
 * writes on a {@link Disk}. Opening replays the journal as far as it is whole.
 */
public final class DiskTables implements Tables {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final List<Table> TABLES = List.of(Table.values());

    private final Map<Table, NavigableMap<byte[], byte[]>> rows = new EnumMap<>(Table.class);
    private final Disk.File journal;
    private long end;

    public DiskTables(Disk disk, Path folder) {
        TABLES.forEach(table -> rows.put(table, new TreeMap<>(Arrays::compareUnsigned)));
        journal = disk.open(folder.resolve("journal"));
        disk.syncFolder(folder);
        replay();
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        return rows(table).get(key);
    }

    @Override
    public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
        for (Map.Entry<byte[], byte[]> row : rows(table).subMap(from, to).entrySet()) {
            if (!visitor.visit(row.getKey(), row.getValue())) {
                return;
            }
        }
    }

    /** Wrong about one absent key in sixteen, so that callers meet false positives. */
    @Override
    public boolean mayHold(byte[] key) {
        return rows(Table.FILTERED).containsKey(key) || checksum(ByteBuffer.wrap(key)) % 16 == 0;
    }

    @Override
    public void write(List<Change> changes) {
        byte[] body = encode(changes);
        ByteBuffer record = ByteBuffer.allocate(HEADER_BYTES + body.length)
                .putInt(body.length)
                .putInt(checksum(ByteBuffer.wrap(body)))
                .put(body);
        journal.write(record.flip(), end);
        end += HEADER_BYTES + body.length;
        changes.forEach(this::apply);
    }

    @Override
    public void sync() {
        journal.sync();
    }

    @Override
    public void discardBelow(byte[] key) {
        write(rows(Table.SERIES).headMap(key).keySet().stream()
                .map(old -> new Change(Table.SERIES, old, null))
                .toList());
    }

    @Override
    public void close() {
        journal.close();
    }

    private void replay() {
        ByteBuffer all = ByteBuffer.allocate(Math.toIntExact(journal.size()));
        journal.read(all, 0);
        all.flip();
        while (all.remaining() >= HEADER_BYTES) {
            int length = all.getInt();
            int checksum = all.getInt();
            if (length <= 0 || length > all.remaining() || checksum(all.slice(all.position(), length)) != checksum) {
                break;
            }
            end = (long) all.position() + length;
            for (int count = all.getInt(); count > 0; count--) {
                apply(new Change(
                        TABLES.get(all.get()), bytes(all), all.get() == 0 ? null : bytes(all), all.get() != 0));
            }
        }
        journal.truncate(end);
    }

    private void apply(Change change) {
        if (change.value() == null) {
            rows(change.table()).remove(change.key());
        } else if (change.adds()) {
            rows(change.table())
                    .merge(change.key(), change.value(), (a, b) -> Tables.counter(Tables.count(a) + Tables.count(b)));
        } else {
            rows(change.table()).put(change.key(), change.value());
        }
    }

    private NavigableMap<byte[], byte[]> rows(Table table) {
        return Objects.requireNonNull(rows.get(table));
    }

    private static byte[] encode(List<Change> changes) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (DataOutputStream out = new DataOutputStream(bytes)) {
            out.writeInt(changes.size());
            for (Change change : changes) {
                out.write(TABLES.indexOf(change.table()));
                out.writeInt(change.key().length);
                out.write(change.key());
                out.writeBoolean(change.value() != null);
                if (change.value() != null) {
                    out.writeInt(change.value().length);
                    out.write(change.value());
                }
                out.writeBoolean(change.adds());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }

    private static byte[] bytes(ByteBuffer from) {
        byte[] bytes = new byte[from.getInt()];
        from.get(bytes);
        return bytes;
    }

    private static int checksum(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
