package io.crossvenue.router.archive;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.util.Environment;

/** Loads RocksDB's native library. Left to itself, RocksDB unpacks 15 MB under a new name in the temporary folder, where each kill leaves it. */
public final class RocksLibrary {
    private RocksLibrary() {}

    static synchronized void load(Path folder) {
        try {
            try {
                loadIn(Files.createDirectories(folder));
            } catch (UnsatisfiedLinkError noexec) {
                // Data disks are often mounted noexec. So is /tmp, which is why it is not the only place.
                loadInTemporaryFolder();
            }
        } catch (IOException | UnsatisfiedLinkError e) {
            throw new IllegalStateException(
                    "cannot load RocksDB's library from " + folder
                            + " or from java.io.tmpdir; if both are mounted noexec,"
                            + " put -Djava.io.tmpdir=FOLDER in CROSSVENUE_OPTS: " + e.getMessage(),
                    e);
        }
    }

    public static synchronized void loadInTemporaryFolder() throws IOException {
        Path temporary = Files.createTempDirectory("crossvenue-rocksdb");
        try {
            loadIn(temporary);
        } finally {
            Files.delete(temporary);
        }
    }

    private static void loadIn(Path folder) throws IOException {
        try {
            NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
            RocksDB.loadLibrary();
        } finally {
            Files.deleteIfExists(folder.resolve(Environment.getJniLibraryFileName("rocksdb")));
        }
    }
}
