package io.crossvenue.platform;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/**
 * Blocking file operations. Each failure is an {@link java.io.UncheckedIOException}. A power cut may undo any write
 * made since its file was synced, and any creation, renaming or deletion made since its folder was.
 */
public interface Disk {
    /** Opens a file for reading and writing. Creates it, and its folders, if need be. */
    File open(Path path);

    boolean exists(Path path);

    /** Claims a file, which it creates if need be, and which must not be opened otherwise. Empty if it is claimed. */
    Optional<Lock> tryLock(Path path);

    /** The names in a folder, sorted. None if it is missing. */
    List<String> list(Path folder);

    /** Atomic, and replaces the target. */
    void rename(Path from, Path to);

    /** Deletes a file or a whole folder, if it exists. */
    void delete(Path path);

    void syncFolder(Path folder);

    /** Makes durable what another program left here: a file or a whole folder, and its name. It may be missing, and the folder's entries with these names are left out. */
    void syncTree(Path path, String... except);

    /** A claim on a file, which lasts until it is closed or the process ends. */
    interface Lock extends AutoCloseable {
        @Override
        void close();
    }

    /** An open file. One thread may sync it while another writes. */
    interface File extends AutoCloseable {
        long size();

        /** Fills the buffer, or stops at the end of the file. Returns the number of bytes read. */
        int read(ByteBuffer into, long position);

        /** Writes all remaining bytes. */
        void write(ByteBuffer bytes, long position);

        void truncate(long size);

        /** Returns once everything written before the call would survive a power cut. */
        void sync();

        @Override
        void close();
    }
}
