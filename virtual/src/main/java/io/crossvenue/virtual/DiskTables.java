package io.crossvenue.virtual;

import io.crossvenue.platform.Disk;
import io.crossvenue.platform.MemoryTables;
import io.crossvenue.platform.Tables;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Tables for the simulator, where RocksDB's threads and files cannot go: sorted maps, and a checksummed journal of the
 * writes on a {@link Disk}. Opening replays the journal as far as it is whole.
 */
public final class DiskTables implements Tables {
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final List<Table> TABLES = List.of(Table.values());

    private final Tables rows = new MemoryTables();
    private final Disk.File journal;
    private long end;

    public DiskTables(Disk disk, Path folder) {
        journal = disk.open(folder.resolve("journal"));
        disk.syncFolder(folder);
        replay();
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
        return rows.get(table, key);
    }

    @Override
    public void scan(Table table, byte[] from, byte[] to, Visitor visitor) {
        rows.scan(table, from, to, visitor);
    }

    /** Wrong about one absent key in sixteen, so that callers meet false positives. */
    @Override
    public boolean mayHold(byte[] key) {
        return rows.mayHold(key) || checksum(ByteBuffer.wrap(key)) % 16 == 0;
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
        rows.write(changes);
    }

    @Override
    public void sync() {
        journal.sync();
    }

    @Override
    public void discardBelow(byte[] key) {
        List<Change> deletes = new ArrayList<>();
        rows.scan(Table.SERIES, new byte[0], key, (old, row) -> deletes.add(new Change(Table.SERIES, old, null)));
        write(deletes);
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
                rows.write(List.of(new Change(
                        TABLES.get(all.get()), bytes(all), all.get() == 0 ? null : bytes(all), all.get() != 0)));
            }
        }
        journal.truncate(end);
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
