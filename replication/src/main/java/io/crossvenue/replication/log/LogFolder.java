package io.crossvenue.replication.log;

import io.crossvenue.platform.Disk;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;
import java.util.regex.Pattern;

/**
 * One replica's files: log segments, a spare segment and a snapshot. Every call blocks. The log's writer makes and opens
 * segments, and one other worker does all the rest.
 */
public final class LogFolder {
    /** An operator's word that the folder is from a backup. Nothing else can tell that from one that lost power. */
    public static final String RESTORED = "restored";

    private static final String SNAPSHOT = "snapshot";
    private static final String SPARE = "spare";
    private static final Pattern SEGMENT = Pattern.compile("0[0-9]{17}\\.log");

    private final Disk disk;
    private final Path path;
    private final LogFormat format;
    private final BadSectors files;
    /** By segment, the index after which its first batch writes. A segment is listed once that batch is synced. */
    private final NavigableMap<Long, Long> bases = new ConcurrentSkipListMap<>();

    private volatile Position snapshot = Position.START;
    private volatile long snapshotBytes;
    private volatile boolean damaged;

    /** A segment up to this one is damaged, so nothing after the damage can be read until they have all gone. */
    private volatile long damagedThrough;

    private volatile boolean spareReady;

    public LogFolder(Disk disk, Path dataDir, int shard, LogFormat format) {
        this(disk, dataDir.resolve("shard-" + shard), format);
    }

    public LogFolder(Disk disk, Path shardFolder, LogFormat format) {
        this.disk = disk;
        this.path = shardFolder.resolve("raft");
        this.format = format;
        files = new BadSectors(disk);
    }

    public LogFormat format() {
        return format;
    }

    /** Where the synced snapshot stands. Any thread may ask. */
    public Position snapshotPosition() {
        return snapshot;
    }

    /** The size of its state. Any thread may ask. */
    public long snapshotBytes() {
        return snapshotBytes;
    }

    /** Reads the folder at a start, and syncs what a killed process left in the page cache. */
    public StoredLog load(boolean hasPeers, Runnable onTornTail) {
        List<Long> segments = segments();
        if (!segments.isEmpty()) {
            try (Disk.File last = openSegment(segments.get(segments.size() - 1))) {
                last.sync();
            }
            syncNames();
        }
        StoredLog stored = read(hasPeers, onTornTail);
        damaged = false;
        snapshot = stored.copy().snapshot().position();
        snapshotBytes = stored.copy().snapshot().state().length;
        return stored.condition() == StoredLog.Condition.INTACT && disk.exists(path.resolve(RESTORED))
                ? new StoredLog(stored.copy(), stored.serial(), StoredLog.Condition.DAMAGED)
                : stored;
    }

    /** Until a recovery has installed a log here, this one counts as a log that has lost its end. */
    public static void markRestored(Disk disk, Path shardFolder) {
        WholeFiles.replace(disk, shardFolder.resolve("raft"), RESTORED, new byte[0]);
    }

    /** What the folder holds now, for a peer. The log may be in use. */
    public ReplicaCopy copy(boolean withLog) {
        StoredLog stored = withLog ? read(true, () -> {}) : null;
        ReplicaCopy copy = stored != null ? stored.copy() : ReplicaCopy.of(readSnapshot(true), format.emptyLog());
        boolean snapshotDamaged = !copy.snapshot().position().equals(snapshot);
        boolean logDamaged = !snapshotDamaged && stored != null && stored.condition() == StoredLog.Condition.DAMAGED;
        damaged = snapshotDamaged || logDamaged;
        if (logDamaged) {
            damagedThrough = Collections.max(segments());
        }
        return copy;
    }

    /** Whether a snapshot at this index would mend damage that {@link #copy} has found. Any thread may ask. */
    public boolean needsSnapshotAt(long index) {
        Map.Entry<Long, Long> sound = damagedThrough == 0 ? null : bases.higherEntry(damagedThrough);
        return damaged || (sound != null && snapshot.index() < sound.getValue() && sound.getValue() <= index);
    }

    boolean mayBeDamaged(long segment) {
        return segment <= damagedThrough;
    }

    /**
     * Makes this the folder's content, with the whole log as the one batch of a new segment. Every start does so, which
     * drops a torn tail and writes again any page that a failed sync left only in the cache.
     *
     * @return the serial of that batch
     */
    public long install(ReplicaCopy copy, long serialBefore) {
        spareReady = false;
        damagedThrough = 0;
        disk.delete(path.resolve(SPARE));
        save(copy.snapshot());
        long serial = 1 + segments().stream().reduce(serialBefore, Math::max);
        WholeFiles.replace(disk, path, nameOf(serial), format.encode(serial, copy.log()));
        began(serial, copy.log());
        // A later snapshot may be of a history that was given up. It goes only now, so that a crash leaves a whole log.
        if (!snapshot.equals(copy.snapshot().position())) {
            write(copy.snapshot());
        }
        deleteCoveredSegments();
        if (disk.exists(path.resolve(RESTORED))) {
            disk.delete(path.resolve(RESTORED));
            syncNames();
        }
        return serial;
    }

    /** Keeps the snapshot, unless a later one is here, and deletes the segments that it makes needless. */
    public void save(Snapshot newer) {
        if (newer.position().index() > snapshot.index()
                || (damaged && newer.position().equals(snapshot))) {
            write(newer);
        }
        deleteCoveredSegments();
    }

    private void write(Snapshot kept) {
        WholeFiles.replace(disk, path, SNAPSHOT, format.encode(kept));
        damaged = false;
        snapshot = kept.position();
        snapshotBytes = kept.state().length;
    }

    /** Keeps the snapshot for whoever wants to look into it, under a name that is never read. */
    public void setSnapshotAside() {
        if (disk.exists(path.resolve(SNAPSHOT))) {
            disk.rename(path.resolve(SNAPSHOT), path.resolve(SNAPSHOT + ".distrusted"));
        }
        syncNames();
    }

    void prepareSpare(int bytes) {
        WholeFiles.preallocate(disk, path.resolve(SPARE), bytes);
        spareReady = true;
    }

    /** Turns the spare into the next segment, if it is ready. The new name is not yet synced. */
    boolean promoteSpare(long firstSerial) {
        if (!spareReady) {
            return false;
        }
        disk.rename(path.resolve(SPARE), path.resolve(nameOf(firstSerial)));
        spareReady = false;
        return true;
    }

    Disk.File openSegment(long firstSerial) {
        return disk.open(path.resolve(nameOf(firstSerial)));
    }

    void syncNames() {
        disk.syncFolder(path);
    }

    void began(long firstSerial, LogBatch first) {
        bases.put(firstSerial, first.base().index());
    }

    private StoredLog read(boolean hasPeers, Runnable onTornTail) {
        Snapshot found = readSnapshot(hasPeers);
        boolean[] cutShort = {false};
        NavigableMap<Long, Supplier<ByteBuffer>> segments = new TreeMap<>();
        segments()
                .forEach(serial -> segments.put(
                        serial, () -> files.read(path.resolve(nameOf(serial)), hasPeers, () -> cutShort[0] = true)));
        LogReader reader = new LogReader(format, segments, found.position());
        if (cutShort[0]) { // What was read may look like a whole log.
            StoredLog part = reader.stored(found);
            return new StoredLog(part.copy(), part.serial(), StoredLog.Condition.DAMAGED);
        }
        if (reader.torn()) {
            onTornTail.run();
        }
        return reader.stored(found);
    }

    /** A damaged snapshot counts as none. The log then shows whether one was needed. */
    private Snapshot readSnapshot(boolean hasPeers) {
        return Objects.requireNonNullElse(
                format.nextSnapshot(files.read(path.resolve(SNAPSHOT), hasPeers, () -> {})), Snapshot.NONE);
    }

    private void deleteCoveredSegments() {
        long firstNeeded = bases.entrySet().stream()
                .filter(segment -> segment.getValue() <= snapshot.index())
                .mapToLong(Map.Entry::getKey)
                .max()
                .orElse(0);
        segments().stream()
                .filter(serial -> serial < firstNeeded)
                .forEach(serial -> disk.delete(path.resolve(nameOf(serial))));
        bases.headMap(firstNeeded).clear();
    }

    private List<Long> segments() {
        return disk.list(path).stream()
                .filter(SEGMENT.asMatchPredicate())
                .map(name -> Long.valueOf(name.substring(0, name.indexOf('.'))))
                .toList();
    }

    private static String nameOf(long firstSerial) {
        return String.format(Locale.ROOT, "%018d.log", firstSerial);
    }
}
