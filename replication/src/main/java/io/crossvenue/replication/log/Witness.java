package io.crossvenue.replication.log;

import io.crossvenue.platform.Disk;
import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.format.Seal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A note of the last batch that a replica synced, kept in memory and away from its data folder. A disk cannot tell that
 * it has been put back to an older state, but this can. A reboot clears it, and then nothing vouches for the disk,
 * unless the operator has given it a {@linkplain #lastingIn lasting} place.
 */
public final class Witness implements AutoCloseable {
    private static final int MAGIC = 0x43565754; // CVWT
    private static final int CONTENT_BYTES = 3 * Long.BYTES + 2 * Integer.BYTES + Position.BYTES;

    private final Disk memory;
    private final Path path;
    private final Seal seal;
    private Disk device;
    private Path kept;
    private boolean named;
    private Disk.@Nullable File file;

    /** What a witness says. */
    public record Testimony(long generation, long serial, int term, int vote, Position last, long commitIndex) {
        /**
         * Whether the folder holds everything that this replica has ever acknowledged. The serial alone cannot show that: a
         * newcomer inherits its generation and counts its batches afresh, so an older folder may have a higher serial.
         */
        public boolean vouchesFor(StoredLog stored, int rank) {
            LogBatch log = stored.copy().log();
            return stored.condition() == StoredLog.Condition.INTACT
                    && log.hardState().generation(rank) == generation
                    && stored.serial() >= serial
                    && isReachedBy(log);
        }

        /** A term never falls, and while it lasts, no entry of that term is removed. */
        private boolean isReachedBy(LogBatch log) {
            int storedTerm = log.hardState().term();
            return storedTerm > term
                    || (storedTerm == term && (last.term() < term || log.last().compareTo(last) >= 0));
        }

        public byte[] encode() {
            return BinaryFields.write(CONTENT_BYTES, this::write);
        }

        public static Testimony decode(byte[] bytes) {
            return BinaryFields.parse(ByteBuffer.wrap(bytes), Testimony::read);
        }

        private void write(ByteBuffer to) {
            last.write(to.putLong(generation).putLong(serial).putInt(term).putInt(vote));
            to.putLong(commitIndex);
        }

        private static Testimony read(ByteBuffer from) {
            return new Testimony(
                    from.getLong(),
                    from.getLong(),
                    from.getInt(),
                    from.getInt(),
                    Position.read(from),
                    from.hasRemaining() ? from.getLong() : 0); // The first release wrote no commit index.
        }
    }

    public Witness(Disk memory, Path folder, String identity, int router, int shard) {
        String name = prefix(identity, router) + shard;
        this.memory = memory;
        this.path = folder.resolve(name);
        this.seal = new Seal(MAGIC, name);
        device = memory;
        kept = path;
    }

    /** Keeps it on a device that is never restored, and no longer in memory. Call it before any use. Its notes stay in memory. */
    public Witness lastingIn(Disk disk, Path folder) {
        memory.delete(path);
        device = disk;
        kept = folder.resolve(path.getFileName());
        return this;
    }

    public boolean isLasting() {
        return !kept.equals(path);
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
        device.delete(kept);
    }

    public @Nullable Testimony read() {
        return seal.open(WholeFiles.read(device, kept), Testimony::read);
    }

    /** Keeps what the witness knows, but stops it from vouching for any disk. */
    public void retire() {
        Testimony old = read();
        if (old != null) {
            write(new Testimony(old.generation, Long.MAX_VALUE, old.term, old.vote, old.last, old.commitIndex));
        }
    }

    public void write(Testimony testimony) {
        if (file == null) {
            file = device.open(kept);
        }
        file.write(ByteBuffer.wrap(seal.wrap(CONTENT_BYTES, testimony::write)), 0);
        if (isLasting()) {
            file.sync();
            if (!named) {
                device.syncFolder(Objects.requireNonNull(kept.getParent()));
                named = true;
            }
        }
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
