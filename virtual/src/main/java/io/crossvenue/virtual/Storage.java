package io.crossvenue.virtual;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A machine's disk or memory: what it holds, what of that would survive a power cut, and the faults it can have. */
public final class Storage {
    /** What is in this folder is in no {@link Image}, and is neither erased nor restored. */
    public static final Path SECOND_DEVICE = Path.of("/second-device");

    /** What power cuts really did. */
    public enum PowerCut {
        LOST_DATA,
        UNDID_FOLDER_CHANGE
    }

    /** A copy of everything on a disk. */
    public static final class Image {
        private final Map<Path, Content> files = new TreeMap<>();

        private Image() {}
    }

    /** Names that change together, when their folder is synced at the latest. A null content removes a name. */
    private record Change(Path folder, Map<Path, @Nullable Content> names) {}

    final boolean inMemory;
    final NavigableMap<Path, Content> files = new TreeMap<>();
    final Set<Path> folders = new TreeSet<>();
    boolean full;
    boolean failing;

    private final World world;
    private final Map<Path, Content> syncedFiles = new TreeMap<>();
    private final List<Change> unsynced = new ArrayList<>();
    private @Nullable Delay slowSync;
    private long hungUntilNs = Long.MIN_VALUE;

    Storage(World world, boolean inMemory) {
        this.world = world;
        this.inMemory = inMemory;
    }

    public List<Path> files() {
        return List.copyOf(files.keySet());
    }

    /** In bytes, or 0 if there is no such file. */
    public long sizeOf(Path file) {
        Content content = files.get(file);
        return content == null ? 0 : content.size();
    }

    /** What a small file holds, or nothing if there is none. No process notices the read. */
    public String textOf(Path file) {
        Content content = files.get(file);
        if (content == null) {
            return "";
        }
        ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(content.size()));
        content.read(bytes, 0);
        return new String(bytes.array(), StandardCharsets.UTF_8);
    }

    public Image copy() {
        Image image = new Image();
        files.forEach((path, content) -> image.files.put(path, content.copy()));
        image.files.keySet().removeIf(path -> path.startsWith(SECOND_DEVICE));
        return image;
    }

    /** Goes back to the image, which leaves no trace. */
    public void restore(Image image) {
        erase();
        image.files.forEach((path, content) -> syncedFiles.put(path, content.copy()));
        showSynced();
    }

    public void erase() {
        erase(path -> !path.startsWith(SECOND_DEVICE));
    }

    public boolean usesSecondDevice() {
        return files.keySet().stream().anyMatch(path -> path.startsWith(SECOND_DEVICE));
    }

    public void eraseSecondDevice() {
        erase(path -> path.startsWith(SECOND_DEVICE));
    }

    private void erase(Predicate<Path> chosen) {
        Stream.of(files.keySet(), folders, syncedFiles.keySet()).forEach(paths -> paths.removeIf(chosen));
        unsynced.removeIf(change -> chosen.test(change.folder));
    }

    /** Damages one byte of the file, before the zeros at its end. Returns false if there is none. */
    public boolean corrupt(Path file) {
        Content content = files.get(file);
        if (content == null || content.usedBytes() == 0) {
            return false;
        }
        content.flip(world.random.nextLong(content.usedBytes()), world.random.nextInt(1, 256));
        return true;
    }

    /** Reads of the file fail, as on a bad sector. A file that replaces it is sound. */
    public void setUnreadable(Path file, boolean unreadable) {
        Objects.requireNonNull(files.get(file)).unreadable = unreadable;
    }

    /** Whether it is full or failing, or has been slowed. */
    public boolean impaired() {
        return full || failing || slowSync != null || world.nowNs() < hungUntilNs;
    }

    /** While the disk is full, no file can be created or grow. */
    public void setFull(boolean full) {
        this.full = full;
    }

    /** While the disk fails, each change and sync is refused. Reads work. */
    public void setFailing(boolean failing) {
        this.failing = failing;
    }

    /** Null goes back to the world's conditions. */
    public void setSyncDelay(@Nullable Delay delay) {
        slowSync = delay;
    }

    /** No sync returns before this time has passed. */
    public void hangFor(long ns) {
        hungUntilNs = Math.max(hungUntilNs, world.nowNs() + ns);
    }

    void blockForSync() {
        if (world.running != null && !inMemory) {
            if (world.nowNs() < hungUntilNs) {
                world.running.block(hungUntilNs - world.nowNs());
            }
            world.running.block(Objects.requireNonNullElse(slowSync, world.conditions.sync())
                    .drawNs(world.random));
        }
    }

    int tearAt(int length) {
        return inMemory || length == 0 ? 0 : world.random.nextInt(length);
    }

    void change(Path folder, Map<Path, @Nullable Content> names) {
        apply(names, files);
        names.keySet().stream().filter(files::containsKey).forEach(this::addFoldersOf);
        unsynced.add(new Change(folder, names));
    }

    void syncFolder(Path folder) {
        List<Change> earlier = new ArrayList<>();
        for (Change change : unsynced) {
            if (change.folder.equals(folder)) {
                apply(change.names, syncedFiles);
                earlier.forEach(overtaken -> overtaken.names.keySet().removeAll(change.names.keySet()));
            } else {
                earlier.add(change);
            }
        }
        unsynced.clear();
        unsynced.addAll(earlier);
    }

    void cutPower() {
        double survival = world.random.nextBoolean() ? 0 : world.random.nextDouble();
        for (Change change : unsynced) {
            if (world.random.nextDouble() < survival) {
                apply(change.names, syncedFiles);
            } else {
                world.count(PowerCut.UNDID_FOLDER_CHANGE);
            }
        }
        unsynced.clear();
        for (Content content : syncedFiles.values()) {
            if (content.cutPower(world.random, survival)) {
                world.count(PowerCut.LOST_DATA);
            }
        }
        showSynced();
    }

    private void showSynced() {
        files.clear();
        files.putAll(syncedFiles);
        files.keySet().forEach(this::addFoldersOf);
    }

    private void addFoldersOf(Path file) {
        for (Path folder = file.getParent(); folder != null; folder = folder.getParent()) {
            folders.add(folder);
        }
    }

    private static void apply(Map<Path, @Nullable Content> names, Map<Path, Content> to) {
        names.forEach((path, content) -> to.compute(path, (unused, old) -> content));
    }
}
