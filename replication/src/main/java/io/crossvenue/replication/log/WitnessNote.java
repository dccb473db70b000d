package io.crossvenue.replication.log;

import io.crossvenue.platform.Disk;
import io.crossvenue.replication.format.Seal;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file beside a {@link Witness}. It outlasts the process and is never restored with a disk. A note only ever
 * permits something, so one that is lost or cannot be written costs time and never safety.
 */
public final class WitnessNote {
    private static final Logger LOG = LoggerFactory.getLogger(WitnessNote.class);
    private static final int MAGIC = 0x43564E54; // CVNT

    private final Disk memory;
    private final Path path;
    private final Seal seal;

    WitnessNote(Disk memory, Path path) {
        this.memory = memory;
        this.path = path;
        seal = new Seal(MAGIC, path.getFileName().toString());
    }

    /** Null if there is no note. */
    public <T> @Nullable T read(Function<ByteBuffer, T> reader) {
        return seal.open(WholeFiles.read(memory, path), reader);
    }

    /** The earlier note is gone afterwards, even if this one could not be written. */
    public void write(int bytesMax, Consumer<ByteBuffer> writer) {
        delete();
        try (Disk.File file = memory.open(path)) {
            file.write(ByteBuffer.wrap(seal.wrap(bytesMax, writer)), 0);
        } catch (UncheckedIOException e) {
            LOG.warn("{} cannot be written: {}", path, e.getMessage());
        }
    }

    public void delete() {
        memory.delete(path);
    }
}
