package io.crossvenue.replication.log;

import io.crossvenue.platform.Disk;
import io.crossvenue.replication.format.Seal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * A note of the last batch that a replica synced, kept in memory and away from its data folder. A disk cannot tell that
 * it has been put back to an older state, but this can. A reboot clears it, and then nothing vouches for the disk.
 */
public final class Witness implements AutoCloseable {
    private static final int MAGIC = 0x43565754; // CVWT
    private static final int CONTENT_BYTES = 3 * Long.BYTES + 2 * Integer.BYTES + Position.BYTES;

    private final Disk memory;
    private final Path path;
    private final Seal seal;
    private Disk.@Nullable File file;

    /** What a witness says. */
    public record Testimony(long generation, long serial, int term, int vote, Position last, long commitIndex) {
        /** Whether the folder holds everything that this replica has ever acknowledged. */
        public boolean vouchesFor(StoredLog stored, int rank) {
            return stored.condition() == StoredLog.Condition.INTACT
                    && stored.copy().log().hardState().generation(rank) == generation
                    && stored.serial() >= serial;
        }
    }

    public Witness(Disk memory, Path folder, String identity, int router, int shard) {
        String name = prefix(identity, router) + shard;
        this.memory = memory;
        this.path = folder.resolve(name);
        this.seal = new Seal(MAGIC, name);
    }

    public static void deleteAll(Disk memory, Path folder, String identity) {
        deleteStartingWith(memory, folder, prefix(identity));
    }

    public static void deleteAll(Disk memory, Path folder, String identity, int router) {
        deleteStartingWith(memory, folder, prefix(identity, router));
    }

    private static void deleteStartingWith(Disk memory, Path folder, String prefix) {
        memory.list(folder).stream()
                .filter(name -> name.startsWith(prefix))
                .forEach(name -> memory.delete(folder.resolve(name)));
    }

    /** The replica's note of this kind. {@link #delete} leaves it alone. */
    public WitnessNote note(String kind) {
        return new WitnessNote(memory, path.resolveSibling(path.getFileName() + "-" + kind));
    }

    public void delete() {
        memory.delete(path);
    }

    public @Nullable Testimony read() {
        return seal.open(
                WholeFiles.read(memory, path),
                from -> new Testimony(
                        from.getLong(),
                        from.getLong(),
                        from.getInt(),
                        from.getInt(),
                        Position.read(from),
                        from.hasRemaining() ? from.getLong() : 0)); // The first release wrote no commit index.
    }

    /** Keeps what the witness knows, but stops it from vouching for any disk. */
    public void retire() {
        Testimony old = read();
        if (old != null) {
            write(new Testimony(old.generation, Long.MAX_VALUE, old.term, old.vote, old.last, old.commitIndex));
        }
    }

    void write(Testimony testimony) {
        if (file == null) {
            file = memory.open(path);
        }
        byte[] bytes = seal.wrap(CONTENT_BYTES, to -> {
            to.putLong(testimony.generation).putLong(testimony.serial);
            testimony.last.write(to.putInt(testimony.term).putInt(testimony.vote));
            to.putLong(testimony.commitIndex);
        });
        file.write(ByteBuffer.wrap(bytes), 0);
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
        }
    }

    private static String prefix(String identity, int router) {
        return prefix(identity) + "router-" + router + "-shard-";
    }

    private static String prefix(String identity) {
        return "crossvenue-" + identity + "-";
    }
}
