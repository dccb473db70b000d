package io.crossvenue.replication.raft;

import io.crossvenue.replication.ReplicaGroup;
import io.crossvenue.replication.ReplicationEvent;
import io.crossvenue.replication.copy.CopyClient;
import io.crossvenue.replication.log.DiskWorker;
import io.crossvenue.replication.log.LogFolder;
import io.crossvenue.replication.log.Position;
import io.crossvenue.replication.log.ReplicaCopy;
import io.crossvenue.replication.log.Snapshot;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Encodes, saves and fetches snapshots, all off the loop. */
final class Snapshots {
    private static final Logger LOG = LoggerFactory.getLogger(Snapshots.class);
    private static final long LOG_BYTES_MIN = 1 << 20;
    private static final long LOG_BYTES_MAX = 128 << 20;
    private static final int LOG_BYTES_PER_STATE_BYTE = 2;

    private final ReplicaGroup group;
    private final LogFolder folder;
    private final DiskWorker diskWorker;
    private final CopyClient copies;
    private boolean saving;
    private @Nullable Runnable nextSave;
    private boolean fetching;
    private volatile boolean stopped;

    Snapshots(ReplicaGroup group, LogFolder folder, DiskWorker diskWorker, CopyClient copies) {
        this.group = group;
        this.folder = folder;
        this.diskWorker = diskWorker;
        this.copies = copies;
    }

    Position saved() {
        return folder.snapshotPosition();
    }

    /**
     * How much log brings on the next snapshot. It follows the size of the state, so a restart's replay is short beside
     * its reading of the snapshot, and snapshots cost a fixed share of the work. Replicas differ, so as not to coincide.
     */
    long logBytesBetween() {
        long bytes =
                Math.max(LOG_BYTES_MIN, Math.min(LOG_BYTES_PER_STATE_BYTE * folder.snapshotBytes(), LOG_BYTES_MAX));
        return saving ? LOG_BYTES_MAX : bytes + bytes / 16 * group.rank();
    }

    boolean isFetching() {
        return fetching;
    }

    /** Saves one at a time. Of those that wait, only the latest is kept. */
    void save(Position position, Supplier<byte[]> state) {
        nextSave = () -> diskWorker.get(() -> new Snapshot(position, state.get()), this::write);
        saveNext();
    }

    /** Otherwise a peer that needs a copy would wait until the log had grown enough for the next. */
    void replaceIfDamaged(Position applied, Supplier<Supplier<byte[]>> capture) {
        if (folder.needsSnapshotAt(applied.index()) && !saving && !fetching && !stopped) {
            LOG.error(
                    "Shard {}: its snapshot or log file is damaged, so it is writing a new snapshot. Check the disk",
                    group.shard());
            group.count(ReplicationEvent.LOG_DAMAGED);
            save(applied, capture.get());
        }
    }

    /** Fetches and syncs the router's snapshot, unless one is on its way. The leader offers again if this fails. */
    void fetch(int router, Consumer<Snapshot> then) {
        if (fetching) {
            return;
        }
        fetching = true;
        copies.fetch(router, false, copy -> {
            Snapshot snapshot = copy.map(ReplicaCopy::snapshot).orElse(Snapshot.NONE);
            diskWorker.run(() -> store(snapshot), () -> {
                fetching = false;
                then.accept(snapshot);
            });
        });
    }

    /** No write that has not begun will reach the folder. */
    void stop() {
        stopped = true;
    }

    private void store(Snapshot snapshot) {
        if (!stopped) {
            folder.save(snapshot);
        }
    }

    private void write(Snapshot snapshot) {
        diskWorker.run(() -> store(snapshot), () -> {
            group.count(ReplicationEvent.SNAPSHOT_SAVED);
            saving = false;
            saveNext();
        });
    }

    private void saveNext() {
        Runnable save = nextSave;
        if (save != null && !saving) {
            saving = true;
            nextSave = null;
            save.run();
        }
    }
}
