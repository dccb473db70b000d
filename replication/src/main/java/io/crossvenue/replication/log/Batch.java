package io.crossvenue.replication.log;

import io.crossvenue.replication.format.Fields;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The log's only kind of record, written and synced as one. It says: the log matches up to {@code base}, and whatever
 * followed is replaced by these entries. A whole log is a batch too.
 *
 * @param commitIndex how far the log was known to be committed, so that a restart can apply that much at once
 */
public record Batch(Promises promises, long commitIndex, Position base, List<Entry> entries) {
    public static Batch empty(int replicas) {
        return new Batch(Promises.none(replicas), 0, Position.START, List.of());
    }

    static Batch read(ByteBuffer from, int replicas) {
        Promises promises = Promises.read(from, replicas);
        long commitIndex = Fields.naturalLong(from);
        Position base = Position.read(from);
        List<Entry> entries = Entry.readAll(from, base.term());
        Batch batch = new Batch(promises.withDoubts(Doubts.read(from)), commitIndex, base, entries);
        Fields.require(commitIndex <= batch.last().index(), "more is committed than was logged");
        return batch;
    }

    void write(ByteBuffer to) {
        promises.write(to);
        base.write(to.putLong(commitIndex));
        Entry.writeAll(to, entries);
        promises.doubts().write(to);
    }

    int encodedBytes() {
        return promises.encodedBytes()
                + Long.BYTES
                + Position.BYTES
                + Entry.encodedBytes(entries)
                + promises.doubts().encodedBytes();
    }

    public Position last() {
        return end(base, entries);
    }

    /** The position of the last of these entries, or the base if there are none. */
    public static Position end(Position base, List<Entry> entries) {
        return entries.isEmpty()
                ? base
                : new Position(entries.get(entries.size() - 1).term(), base.index() + entries.size());
    }

    public Batch with(Promises newPromises) {
        return new Batch(newPromises, commitIndex, base, entries);
    }

    /** The log that is left once a snapshot at or past its base stands for all up to there. */
    public Batch after(Position snapshot) {
        Splice log = new Splice(base);
        log.add(base, entries);
        List<Entry> rest = log.holds(snapshot)
                ? entries.subList((int) (snapshot.index() - base.index()), entries.size())
                : List.of();
        return new Batch(promises, Math.max(commitIndex, snapshot.index()), snapshot, rest);
    }
}
