package io.crossvenue.replication.log;

import io.crossvenue.platform.Disk;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches on the log's own worker: segment, sync, witness, in that order. All that queued up during one sync
 * goes into the next, with no detour through the loop.
 */
final class LogWriter implements AutoCloseable {
    private final Queue<Batch> queue = new ConcurrentLinkedQueue<>();
    private final LogFolder folder;
    private final Witness witness;
    private final long generation;
    private final boolean sync;
    private final Runnable spareUsed;

    private Disk.@Nullable File file;
    private long segment;
    private long segmentBytes;
    private long offset;
    private long serial;
    private long batchesTaken;
    /** Kept until it is synced. After a failure it is written again whole, because a failed sync may drop its pages. */
    private @Nullable Batch inHand;

    /** Carries on from a segment that holds one batch, with this serial. */
    LogWriter(LogFolder folder, long serial, Witness witness, long generation, boolean sync, Runnable spareUsed) {
        this.folder = folder;
        this.segment = serial;
        this.serial = serial;
        this.offset = -1;
        this.witness = witness;
        this.generation = generation;
        this.sync = sync;
        this.spareUsed = spareUsed;
    }

    /** The only call that may come from another thread. */
    void submit(Batch batch) {
        queue.add(batch);
    }

    /** Syncs all that was submitted, and returns how many submitted batches that makes. May be repeated if it fails. */
    long drain() {
        if (inHand != null) {
            write(inHand);
        }
        Batch last = queue.poll();
        if (last != null) {
            Splice merged = new Splice(last.base());
            for (Batch next = last; next != null; next = queue.poll()) {
                merged.add(next.base(), next.entries());
                last = next;
                batchesTaken++;
            }
            write(merged.toBatch(last.promises(), last.commitIndex()));
        }
        return batchesTaken;
    }

    private void write(Batch batch) {
        inHand = batch;
        long next = serial + 1;
        byte[] bytes = folder.format().encode(next, batch);
        Disk.File target = fileWithRoomFor(bytes.length);
        target.write(ByteBuffer.wrap(bytes), offset);
        if (sync) {
            target.sync();
        }
        if (segment == next) {
            folder.syncNames();
            folder.began(segment, batch);
        }
        witness.write(generation, next, batch);
        serial = next;
        offset += bytes.length;
        inHand = null;
    }

    /** If no spare is ready the segment grows, which costs a slower sync and nothing else. */
    private Disk.File fileWithRoomFor(int bytes) {
        if (offset > 0 && offset + bytes > segmentBytes && folder.promoteSpare(serial + 1)) {
            close();
            segment = serial + 1;
            offset = 0;
            spareUsed.run();
        }
        if (file == null) {
            file = folder.openSegment(segment);
            segmentBytes = file.size();
            offset = offset < 0 ? segmentBytes : offset;
        }
        return file;
    }

    @Override
    public void close() {
        Disk.File open = file;
        file = null;
        if (open != null) {
            open.close();
        }
    }
}
