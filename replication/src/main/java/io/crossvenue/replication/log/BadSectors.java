package io.crossvenue.replication.log;

import io.crossvenue.platform.Disk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a replica's files, and gives up on one whose reads keep failing, if a peer can make up for it. Use it on one thread. */
final class BadSectors {
    private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);
    /** A {@link DiskWorker} takes 5 s over these. */
    private static final int TRIES = 20;

    private final Disk disk;
    private final Map<Path, Integer> failures = new HashMap<>();

    BadSectors(Disk disk) {
        this.disk = disk;
    }

    /** @param onGivenUp runs if the result is only the part before a failure */
    ByteBuffer read(Path file, boolean hasPeers, Runnable onGivenUp) {
        int tries = failures.getOrDefault(file, 0) + 1;
        failures.remove(file);
        return WholeFiles.read(disk, file, failure -> {
            failures.put(file, tries);
            if (tries < TRIES || !hasPeers) {
                throw failure;
            }
            LOG.error("{} counts as damaged, because reading it keeps failing: {}", file, failure.getMessage());
            onGivenUp.run();
        });
    }
}
