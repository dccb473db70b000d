package io.crossvenue.router.rehearsal;

import io.crossvenue.platform.Disk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** A rehearsal's files. A folder exists while it holds one. */
final class MemoryDisk implements Disk {
    private final Map<Path, Bytes> files = new HashMap<>();

    @Override
    public File open(Path path) {
        return files.computeIfAbsent(path, unused -> new Bytes());
    }

    @Override
    public boolean exists(Path path) {
        return under(path).findAny().isPresent();
    }

    @Override
    public Optional<Lock> tryLock(Path path) {
        return Optional.of(() -> {});
    }

    @Override
    public List<String> list(Path folder) {
        return under(folder)
                .map(file -> folder.relativize(file).getName(0).toString())
                .distinct()
                .sorted()
                .toList();
    }

    @Override
    public void rename(Path from, Path to) {
        for (Path file : under(from).toList()) {
            files.put(to.resolve(from.relativize(file)), files.remove(file));
        }
    }

    @Override
    public void delete(Path path) {
        under(path).toList().forEach(files::remove);
    }

    @Override
    public void syncFolder(Path folder) {}

    @Override
    public void syncTree(Path path, String... except) {}

    private Stream<Path> under(Path path) {
        return files.keySet().stream().filter(file -> file.startsWith(path));
    }

    private static final class Bytes implements File {
        private byte[] bytes = new byte[0];
        private int size;

        @Override
        public long size() {
            return size;
        }

        @Override
        public int read(ByteBuffer into, long position) {
            int from = (int) Math.min(position, size);
            int count = Math.min(into.remaining(), size - from);
            into.put(bytes, from, count);
            return count;
        }

        @Override
        public void write(ByteBuffer from, long position) {
            int end = Math.toIntExact(position + from.remaining());
            if (end > bytes.length) {
                bytes = Arrays.copyOf(bytes, Math.max(end, 2 * bytes.length));
            }
            from.get(bytes, (int) position, from.remaining());
            size = Math.max(size, end);
        }

        @Override
        public void truncate(long newSize) {
            size = (int) Math.min(size, newSize);
            bytes = Arrays.copyOf(bytes, size);
        }

        @Override
        public void sync() {}

        @Override
        public void close() {}
    }
}
