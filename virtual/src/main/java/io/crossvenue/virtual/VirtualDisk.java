package io.crossvenue.virtual;

import io.crossvenue.platform.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A process's access to its machine's storage. Every change is a step at which a fault can strike. */
final class VirtualDisk implements Disk {
    private static final Path ROOT = Path.of("/");

    private final VirtualHost process;
    private final Storage storage;

    VirtualDisk(VirtualHost process, Storage storage) {
        this.process = process;
        this.storage = storage;
    }

    @Override
    public OpenFile open(Path path) {
        process.checkAlive();
        Path file = absolute(path);
        Content content = storage.files.get(file);
        if (content == null) {
            step(Step.RESHAPE);
            checkSpace(file);
            content = new Content();
            Map<Path, @Nullable Content> names = new TreeMap<>();
            names.put(file, content);
            storage.change(folderOf(file), names);
        }
        return new OpenFile(file, content);
    }

    @Override
    public boolean exists(Path path) {
        return storage.files.containsKey(absolute(path)) || storage.folders.contains(absolute(path));
    }

    @Override
    public Optional<Lock> tryLock(Path path) {
        OpenFile file = open(path);
        if (file.content.locked.getAsBoolean()) {
            return Optional.empty();
        }
        file.content.locked = () -> !file.closed && process.alive();
        return Optional.of(file::close);
    }

    @Override
    public List<String> list(Path folder) {
        Path parent = absolute(folder);
        return Stream.concat(storage.files.keySet().stream(), storage.folders.stream())
                .filter(path -> parent.equals(path.getParent()))
                .map(path -> path.getFileName().toString())
                .sorted()
                .toList();
    }

    @Override
    public void rename(Path from, Path to) {
        step(Step.RESHAPE);
        checkExists(from);
        Path source = absolute(from);
        Path target = absolute(to);
        Map<Path, @Nullable Content> names = removalOf(source);
        List.copyOf(names.keySet())
                .forEach(file -> names.put(target.resolve(source.relativize(file)), storage.files.get(file)));
        storage.change(folderOf(target), names);
    }

    @Override
    public void delete(Path path) {
        step(Step.RESHAPE);
        storage.change(folderOf(absolute(path)), removalOf(absolute(path)));
    }

    @Override
    public void syncFolder(Path folder) {
        step(Step.SYNC);
        checkExists(folder);
        storage.syncFolder(absolute(folder));
        storage.blockForSync();
    }

    @Override
    public void syncTree(Path path, String... except) {
        step(Step.SYNC);
        Path top = absolute(path);
        storage.files.forEach((file, content) -> {
            if (file.startsWith(top) && Stream.of(except).map(top::resolve).noneMatch(file::startsWith)) {
                content.sync();
            }
        });
        storage.folders.stream().filter(folder -> folder.startsWith(top)).forEach(storage::syncFolder);
        storage.syncFolder(folderOf(top));
        storage.blockForSync();
    }

    private Map<Path, @Nullable Content> removalOf(Path path) {
        storage.folders.removeIf(folder -> folder.startsWith(path));
        Map<Path, @Nullable Content> names = new TreeMap<>();
        storage.files.keySet().stream().filter(file -> file.startsWith(path)).forEach(file -> names.put(file, null));
        return names;
    }

    private void step(Step step) {
        process.step(step, process.machine());
        if (storage.failing) {
            throw new UncheckedIOException(new IOException("Input/output error"));
        }
    }

    private void checkExists(Path path) {
        if (!exists(path)) {
            throw new UncheckedIOException(new NoSuchFileException(path.toString()));
        }
    }

    private void checkSpace(Path path) {
        if (storage.full) {
            throw new UncheckedIOException(new DiskFullException(path));
        }
    }

    private static Path absolute(Path path) {
        return ROOT.resolve(path).normalize();
    }

    private static Path folderOf(Path file) {
        return Objects.requireNonNullElse(file.getParent(), ROOT);
    }

    final class OpenFile implements File {
        private final Path path;
        private final Content content;
        private boolean closed;

        OpenFile(Path path, Content content) {
            this.path = path;
            this.content = content;
        }

        @Override
        public long size() {
            checkOpen();
            return content.size();
        }

        @Override
        public int read(ByteBuffer into, long position) {
            checkOpen();
            if (content.unreadable) {
                throw new UncheckedIOException(new IOException(path + ": Input/output error"));
            }
            return content.read(into, position);
        }

        @Override
        public void write(ByteBuffer bytes, long position) {
            checkOpen();
            if (position + bytes.remaining() > content.size()) {
                checkSpace(path);
            }
            int first = process.armed() ? storage.tearAt(bytes.remaining()) : 0;
            content.write(bytes.slice(bytes.position(), first), position);
            step(Step.WRITE);
            content.write(bytes.position(bytes.position() + first), position + first);
        }

        @Override
        public void truncate(long size) {
            checkOpen();
            step(Step.RESHAPE);
            content.truncate(size);
        }

        @Override
        public void sync() {
            checkOpen();
            step(Step.SYNC);
            content.sync();
            storage.blockForSync();
        }

        @Override
        public void close() {
            closed = true;
        }

        private void checkOpen() {
            process.checkAlive();
            if (closed) {
                throw new UncheckedIOException(new IOException(path + " is closed"));
            }
        }
    }
}
