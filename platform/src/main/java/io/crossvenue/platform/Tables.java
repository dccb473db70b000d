package io.crossvenue.platform;

import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An embedded store of three tables, each sorted by its keys as unsigned bytes. Calls block, unless they say otherwise.
 * One thread writes, and any may read. A power cut may undo the writes made since the last sync, newest first and each
 * one whole. A failure is {@link Damaged} or an {@link java.io.UncheckedIOException}.
 */
public interface Tables extends AutoCloseable {
    byte @Nullable [] get(Table table, byte[] key);

    /** Visits rows from {@code from} up to but not including {@code to}, for as long as the visitor returns true. */
    void scan(Table table, byte[] from, byte[] to, Visitor visitor);

    /** False only if {@link Table#FILTERED} lacks the key. It never touches the disk. */
    boolean mayHold(byte[] key);

    /** All of the changes or none, in order. */
    void write(List<Change> changes);

    void sync();

    /** Frees the space of some or all rows of {@link Table#SERIES} below the key. A power cut may not undo it. */
    void discardBelow(byte[] key);

    /** Checks the next of its files, if it has any that opening does not read whole. After the last it starts again. */
    default void verifyNextFile() {}

    @Override
    void close();

    /** The value of a counter's row. */
    static byte[] counter(long count) {
        return ByteBuffer.allocate(Long.BYTES).putLong(Long.reverseBytes(count)).array();
    }

    static long count(byte[] counter) {
        return Long.reverseBytes(ByteBuffer.wrap(counter).getLong());
    }

    /** The tables differ in what they are tuned for. */
    enum Table {
        /** Large rows, written once in key order. */
        SERIES,
        /** Small rows, usually sought in vain. */
        FILTERED,
        /** Small rows, in any order. */
        GENERAL
    }

    /** Puts a row, deletes it if there is no value, or adds to it. */
    @SuppressWarnings("ArrayRecordComponent")
    record Change(Table table, byte[] key, byte @Nullable [] value, boolean adds) {
        public Change(Table table, byte[] key, byte @Nullable [] value) {
            this(table, key, value, false);
        }

        /** Adds to a counter in {@link Table#GENERAL} without reading it. A counter that has no row yet is 0. */
        public static Change adding(byte[] key, long amount) {
            return new Change(Table.GENERAL, key, counter(amount), true);
        }
    }

    /** Hears a scan. */
    interface Visitor {
        boolean visit(byte[] key, byte[] value);
    }

    /** The files are not as they were written. */
    final class Damaged extends RuntimeException {
        private static final long serialVersionUID = 1;

        public Damaged(String what, @Nullable Throwable cause) {
            super(what, cause);
        }
    }
}
