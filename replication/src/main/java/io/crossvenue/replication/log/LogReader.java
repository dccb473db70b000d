package io.crossvenue.replication.log;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a log from its segments. A batch is written only after the one before it was synced, so only the last can be
 * torn. An unreadable batch with a readable one anywhere after it is damage.
 */
final class LogReader {
    private final LogFormat format;
    private final Splice entries = new Splice(Position.START);
    private final ByteBuffer zeros = ByteBuffer.allocate(64 << 10);
    private LogBatch newest;
    private long serial;
    private boolean damaged;
    private boolean torn;

    /** @param segments how to get the bytes of each, by the serial of its first batch */
    LogReader(LogFormat format, NavigableMap<Long, Supplier<ByteBuffer>> segments, Position snapshot) {
        this.format = format;
        this.newest = format.emptyLog();
        // Only segments back to the snapshot are read. Earlier ones may be half deleted.
        NavigableMap<Long, ByteBuffer> needed = new TreeMap<>();
        for (Map.Entry<Long, Supplier<ByteBuffer>> segment :
                segments.descendingMap().entrySet()) {
            ByteBuffer bytes = segment.getValue().get();
            needed.put(segment.getKey(), bytes);
            LogFormat.Numbered first = format.nextBatch(bytes.duplicate());
            if (first != null && first.batch().base().index() <= snapshot.index()) {
                break;
            }
        }
        needed.forEach((firstSerial, bytes) -> {
            if (!damaged) {
                read(firstSerial, bytes, needed.higherKey(firstSerial));
            }
        });
    }

    StoredLog stored(Snapshot snapshot) {
        LogBatch log = entries.toBatch(newest.hardState(), newest.commitIndex());
        if (log.base().index() > snapshot.position().index()) {
            LogBatch onlyHardState = format.emptyLog().with(log.hardState());
            return new StoredLog(ReplicaCopy.of(snapshot, onlyHardState), serial, StoredLog.Condition.DAMAGED);
        }
        StoredLog.Condition unharmed = serial == 0 ? StoredLog.Condition.EMPTY : StoredLog.Condition.INTACT;
        return new StoredLog(ReplicaCopy.of(snapshot, log), serial, damaged ? StoredLog.Condition.DAMAGED : unharmed);
    }

    /** Whether part of a batch follows the last whole one. */
    boolean torn() {
        return torn && !damaged;
    }

    private void read(long firstSerial, ByteBuffer bytes, @Nullable Long nextSegment) {
        long expected = firstSerial;
        while (nextSegment == null || expected < nextSegment) {
            LogFormat.Numbered next = format.nextBatch(bytes);
            if (next == null || next.serial() != expected) {
                // A log's first batch is renamed into place, so it is never torn.
                damaged = next != null || nextSegment != null || serial == 0 || holdsAnotherBatch(bytes);
                return;
            }
            newest = next.batch();
            entries.add(newest.base(), newest.entries());
            serial = expected++;
        }
    }

    private boolean holdsAnotherBatch(ByteBuffer rest) {
        for (int at = skipZeros(rest, rest.position()); at < rest.limit(); at = skipZeros(rest, at + 1)) {
            torn = true;
            if (format.nextBatch(rest.position(at)) != null) {
                return true;
            }
        }
        return false;
    }

    /** Most of a segment is preallocated zeros, and code that is not compiled yet is slow to look at each. */
    private int skipZeros(ByteBuffer bytes, int from) {
        for (int at = from; at < bytes.limit(); at += zeros.limit()) {
            int length = Math.min(zeros.limit(), bytes.limit() - at);
            int first = bytes.slice(at, length).mismatch(zeros.slice(0, length));
            if (first >= 0) {
                return at + first;
            }
        }
        return bytes.limit();
    }
}
