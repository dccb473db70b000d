package io.crossvenue.replication.log;

import io.crossvenue.platform.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Reads and writes whole files, in pieces so small that the log's syncs never wait long behind one. */
public final class WholeFiles {
    private static final int PIECE_BYTES = 512 << 10;

    private WholeFiles() {}

    /** Empty if the file is missing. */
    public static ByteBuffer read(Disk disk, Path path) {
        return read(disk, path, failure -> {
            throw failure;
        });
    }

    /** @param onUnreadable hears of a piece that cannot be read. Unless it throws, the file ends before that piece. */
    static ByteBuffer read(Disk disk, Path path, Consumer<UncheckedIOException> onUnreadable) {
        if (!disk.exists(path)) {
            return ByteBuffer.allocate(0);
        }
        try (Disk.File file = disk.open(path)) {
            ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
            for (int at = 0; at < bytes.limit(); at += PIECE_BYTES) {
                try {
                    file.read(bytes.slice(at, Math.min(PIECE_BYTES, bytes.limit() - at)), at);
                } catch (UncheckedIOException e) {
                    onUnreadable.accept(e);
                    return bytes.limit(at);
                }
            }
            return bytes;
        }
    }

    /** After a crash the file is the old one or the new one. Once this returns it is the new one. */
    public static void replace(Disk disk, Path folder, String name, byte[] bytes) {
        Path draft = folder.resolve("draft");
        write(disk, draft, bytes.length, at -> ByteBuffer.wrap(bytes, at, bytes.length - at));
        disk.rename(draft, folder.resolve(name));
        disk.syncFolder(folder);
    }

    /** Writes real zeros, so that later writes change neither the file's size nor its extents. */
    static void preallocate(Disk disk, Path path, int bytes) {
        byte[] zeros = new byte[Math.min(bytes, PIECE_BYTES)];
        write(disk, path, bytes, at -> ByteBuffer.wrap(zeros));
    }

    private static void write(Disk disk, Path path, int length, IntFunction<ByteBuffer> bytesFrom) {
        disk.delete(path);
        try (Disk.File file = disk.open(path)) {
            for (int at = 0; at < length; at += PIECE_BYTES) {
                file.write(bytesFrom.apply(at).slice().limit(Math.min(PIECE_BYTES, length - at)), at);
                file.sync();
            }
        } catch (UncheckedIOException e) {
            disk.delete(path); // On a full disk, the log needs the space more.
            throw e;
        }
    }
}
