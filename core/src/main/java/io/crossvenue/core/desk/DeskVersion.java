package io.crossvenue.core.desk;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * A revision's number, and a hash that chains it to every revision before it. The number alone is not enough: a shard 0
 * that was restored from a backup gives its next revision a number that others already hold.
 */
public record DeskVersion(int revision, long hash) {
    /** Before the first revision. Its hash is not 0, which stands for no hash. */
    public static final DeskVersion NONE = new DeskVersion(0, 1);

    /**
     * The hash covers what identifies a revision: its random token, its time and its author. It leaves out the change,
     * whose encoding may differ between releases. Stored data depends on this, so it may never change.
     */
    DeskVersion next(Revision next) {
        try {
            MessageDigest sha = MessageDigest.getInstance("SHA-256");
            sha.update(ByteBuffer.allocate(4 * Long.BYTES)
                    .putLong(hash)
                    .putLong(next.number())
                    .putLong(next.token())
                    .putLong(next.atMicros())
                    .array());
            byte[] digest = sha.digest(next.by().getBytes(StandardCharsets.UTF_8));
            return new DeskVersion(next.number(), ByteBuffer.wrap(digest).getLong() | 1);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }
}
