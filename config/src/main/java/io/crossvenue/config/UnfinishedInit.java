package io.crossvenue.config;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.crossvenue.platform.Disk;
import io.crossvenue.replication.log.WholeFiles;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The mark that a data folder has from before {@code init} writes anything until it has shown the operator's key. No router
 * starts on such a folder, so {@code init} may make it again.
 */
record UnfinishedInit(Path dataDir) {
    private static final String FILE = "init-unfinished";

    boolean isMarked() {
        return Files.exists(file());
    }

    /** Of the cluster that was being made. It is empty or cut short only if nothing else was written. */
    String identity(Disk disk) {
        return US_ASCII.decode(WholeFiles.read(disk, file())).toString();
    }

    /** Also removes what an earlier attempt left. */
    void mark(Disk disk, String identity) {
        try (Disk.File mark = disk.open(file())) {
            mark.write(ByteBuffer.wrap(identity.getBytes(US_ASCII)), 0);
        }
        disk.list(dataDir).stream()
                .filter(name -> !name.equals(FILE) && !name.equals("lost+found"))
                .forEach(name -> disk.delete(dataDir.resolve(name)));
        disk.syncTree(dataDir);
    }

    void unmark(Disk disk) {
        disk.delete(file());
        disk.syncFolder(dataDir);
    }

    void refuseRouter() {
        if (isMarked()) {
            throw new IllegalStateException("init stopped before it had finished " + dataDir
                    + ". Next: run it again. If it got as far as showing the operator's key, delete " + file()
                    + " instead");
        }
    }

    private Path file() {
        return dataDir.resolve(FILE);
    }
}
