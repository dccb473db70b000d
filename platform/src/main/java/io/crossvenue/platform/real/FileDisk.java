package io.crossvenue.platform.real;

import io.crossvenue.platform.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The file system. */
final class FileDisk implements Disk {
    /**
     * The files that this process has locked. A POSIX lock ends when the process closes any descriptor of its file, so
     * none of these may be opened a second time.
     */
    private static final Set<Object> LOCKED = ConcurrentHashMap.newKeySet();

    /** It is 0 except in a drill. */
    final AtomicLong syncDelayNs = new AtomicLong();

    @Override
    public OpenFile open(Path path) {
        createFolder(Objects.requireNonNull(path.toAbsolutePath().getParent()));
        try {
            return new OpenFile(
                    path,
                    FileChannel.open(
                            path, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE),
                    syncDelayNs);
        } catch (IOException e) {
            throw failure("open", path, e);
        }
    }

    /** New folders are made durable at once, so that callers need sync only the folder that holds their file. */
    private void createFolder(Path folder) {
        Path parent = folder.getParent();
        if (parent == null || Files.isDirectory(folder)) {
            return;
        }
        createFolder(parent);
        try {
            Files.createDirectories(folder);
        } catch (IOException e) {
            throw failure("create", folder, e);
        }
        syncFolder(parent);
    }

    @Override
    public boolean exists(Path path) {
        return Files.exists(path);
    }

    @Override
    public Optional<Lock> tryLock(Path path) {
        synchronized (LOCKED) {
            if (isLocked(path)) {
                return Optional.empty();
            }
            OpenFile file = open(path);
            try {
                if (file.channel.tryLock() != null) {
                    Object key = keyOf(path);
                    LOCKED.add(key);
                    return Optional.of(() -> unlock(file, key));
                }
            } catch (IOException e) {
                file.close();
                throw failure("lock", path, e);
            }
            file.close();
            return Optional.empty();
        }
    }

    private static void unlock(OpenFile file, Object key) {
        synchronized (LOCKED) {
            if (file.channel.isOpen()) {
                LOCKED.remove(key);
                file.close();
            }
        }
    }

    private static boolean isLocked(Path path) {
        return Files.exists(path) && LOCKED.contains(keyOf(path));
    }

    private static Object keyOf(Path path) {
        try {
            return Objects.requireNonNullElse(
                    Files.readAttributes(path, BasicFileAttributes.class).fileKey(), path.toRealPath());
        } catch (IOException e) {
            throw failure("examine", path, e);
        }
    }

    @Override
    public List<String> list(Path folder) {
        if (Files.notExists(folder)) {
            return List.of();
        }
        try (Stream<Path> entries = Files.list(folder)) {
            return entries.map(entry -> entry.getFileName().toString()).sorted().toList();
        } catch (IOException e) {
            throw failure("list", folder, e);
        }
    }

    @Override
    public void rename(Path from, Path to) {
        try {
            Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw failure("rename", from, e);
        }
    }

    @Override
    public void delete(Path path) {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            list(path).forEach(name -> delete(path.resolve(name)));
        }
        try {
            Files.deleteIfExists(path);
        } catch (IOException e) {
            throw failure("delete", path, e);
        }
    }

    @Override
    public void syncFolder(Path folder) {
        force(folder);
    }

    @Override
    public void syncTree(Path path, String... except) {
        syncReadable(path, except);
        Path parent = path.toAbsolutePath().getParent();
        if (parent != null && Files.isReadable(parent)) {
            force(parent);
        }
    }

    /** Nothing can depend on what it cannot read, such as {@code lost+found}. */
    private void syncReadable(Path path, String... except) {
        if (Files.isReadable(path) && Files.isDirectory(path)) {
            list(path).stream()
                    .filter(name -> !List.of(except).contains(name))
                    .forEach(name -> syncReadable(path.resolve(name)));
            force(path);
        } else if (Files.isReadable(path) && Files.isRegularFile(path) && !isLocked(path)) {
            force(path);
        }
    }

    private static void force(Path path) {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.READ)) {
            channel.force(true);
        } catch (IOException e) {
            throw failure("sync", path, e);
        }
    }

    private static UncheckedIOException failure(String action, Path path, IOException cause) {
        return new UncheckedIOException("cannot " + action + " " + path + ": " + cause, cause);
    }

    record OpenFile(Path path, FileChannel channel, AtomicLong syncDelayNs) implements File {
        @Override
        public long size() {
            try {
                return channel.size();
            } catch (IOException e) {
                throw failure("measure", path, e);
            }
        }

        @Override
        public int read(ByteBuffer into, long position) {
            try {
                int total = 0;
                while (into.hasRemaining()) {
                    int read = channel.read(into, position + total);
                    if (read < 0) {
                        break;
                    }
                    total += read;
                }
                return total;
            } catch (IOException e) {
                throw failure("read", path, e);
            }
        }

        @Override
        public void write(ByteBuffer bytes, long position) {
            try {
                for (long at = position; bytes.hasRemaining(); ) {
                    at += channel.write(bytes, at);
                }
            } catch (IOException e) {
                throw failure("write", path, e);
            }
        }

        @Override
        public void truncate(long size) {
            try {
                channel.truncate(size);
            } catch (IOException e) {
                throw failure("truncate", path, e);
            }
        }

        @Override
        public void sync() {
            LockSupport.parkNanos(syncDelayNs.get());
            try {
                channel.force(false); // fdatasync, which covers a change of size too.
            } catch (IOException e) {
                throw failure("sync", path, e);
            }
        }

        @Override
        public void close() {
            try {
                channel.close();
            } catch (IOException e) {
                throw failure("close", path, e);
            }
        }
    }
}
