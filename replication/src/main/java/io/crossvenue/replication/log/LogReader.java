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
        for (int at = rest.position(); at < rest.limit(); at++) {
            if (rest.get(at) != 0) {
                torn = true;
                if (format.nextBatch(rest.position(at)) != null) {
                    return true;
                }
            }
        }
        return false;
    }
}
