package io.crossvenue.replication.log;

import io.crossvenue.platform.Disk;
import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Writes batches on the log's own worker: segment, sync, witness, in that order. All that queued up during one sync
 * goes into the next, with no detour through the loop.
 */
final class LogWriter implements AutoCloseable {
    private final Queue<Write> queue = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean drainDue = new AtomicBoolean();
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
    private Progress taken = Progress.NONE;
    /** Kept until it is synced. After a failure it is written again whole, because a failed sync may drop its pages. */
    private @Nullable LogBatch inHand;

    /** Running totals of what has been submitted, and where the log then ended. */
    record Progress(long batches, long bytes, Position last) {
        static final Progress NONE = new Progress(0, 0, Position.START);
    }

    record Write(LogBatch batch, Progress progress) {}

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

    /** The only call that may come from another thread. Returns false if a drain is already due, and will take it. */
    boolean submit(Write write) {
        queue.add(write);
        return !drainDue.getAndSet(true);
    }

    Progress taken() {
        return taken;
    }

    /** Syncs all that was submitted. May be repeated if it fails. */
    Progress drain() {
        drainDue.set(false);
        if (inHand != null) {
            write(inHand);
        }
        Write last = queue.poll();
        if (last != null) {
            Splice merged = new Splice(last.batch.base());
            for (Write next = last; next != null; next = queue.poll()) {
                merged.add(next.batch.base(), next.batch.entries());
                last = next;
            }
            taken = last.progress;
            write(merged.toBatch(last.batch.hardState(), last.batch.commitIndex()));
        }
        return taken;
    }

    private void write(LogBatch batch) {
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
        witness.write(new Witness.Testimony(
                generation,
                next,
                batch.hardState().term(),
                batch.hardState().vote(),
                batch.last(),
                batch.commitIndex()));
        serial = next;
        offset += bytes.length;
        inHand = null;
    }

    /** If no spare is ready the segment grows, which costs a slower sync and nothing else. */
    private Disk.File fileWithRoomFor(int bytes) {
        if (offset > 0
                && (offset + bytes > segmentBytes || folder.mayBeDamaged(segment))
                && folder.promoteSpare(serial + 1)) {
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
