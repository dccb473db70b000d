package io.crossvenue.replication.format;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The envelope of everything stored: magic, checksum, version, length, contents. The checksum also covers the owner's
 * name, so a file of another cluster or shard reads as damaged.
 *
 * <p>The first four are 4 bytes each, big-endian. The magic is {@code CVLG} for a batch, {@code CVSN} for a snapshot
 * and {@code CVWT} for a witness. The checksum is the CRC-32C of the owner's name and all that follows it.
 */
public record Seal(int magic, String owner) {
    private static final int VERSION = 1;
    private static final int CHECKSUM_AT = 4;
    private static final int VERSION_AT = 8;
    private static final int LENGTH_AT = 12;
    private static final int HEADER_BYTES = 16;

    public byte[] wrap(int contentBytesMax, Consumer<ByteBuffer> writer) {
        return BinaryFields.write(HEADER_BYTES + contentBytesMax, to -> {
            writer.accept(to.position(HEADER_BYTES));
            to.putInt(0, magic).putInt(VERSION_AT, VERSION).putInt(LENGTH_AT, to.position() - HEADER_BYTES);
            to.putInt(CHECKSUM_AT, checksum(to.slice(0, to.position())));
        });
    }

    /**
     * Reads the next envelope and steps past it. Returns null, and stays put, if no whole and intact one is next.
     *
     * @throws IllegalStateException if it is intact but of another version, which must not pass for damage
     */
    public <T> @Nullable T open(ByteBuffer from, Function<ByteBuffer, T> reader) {
        int start = from.position();
        if (from.remaining() < HEADER_BYTES || from.getInt(start) != magic) {
            return null;
        }
        int length = from.getInt(start + LENGTH_AT);
        if (length < 0
                || length > from.remaining() - HEADER_BYTES
                || checksum(from.slice(start, HEADER_BYTES + length)) != from.getInt(start + CHECKSUM_AT)) {
            return null;
        }
        int version = from.getInt(start + VERSION_AT);
        if (version != VERSION) {
            throw new IllegalStateException("the files of " + owner + " have format version " + version
                    + ", but this release reads only version " + VERSION);
        }
        from.position(start + HEADER_BYTES + length);
        return BinaryFields.parse(from.slice(start + HEADER_BYTES, length), reader);
    }

    private int checksum(ByteBuffer envelope) {
        CRC32C checksum = new CRC32C();
        checksum.update(owner.getBytes(StandardCharsets.UTF_8));
        checksum.update(envelope.position(VERSION_AT));
        return (int) checksum.getValue();
    }
}
