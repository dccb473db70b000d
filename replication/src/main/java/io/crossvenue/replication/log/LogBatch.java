package io.crossvenue.replication.log;

import io.crossvenue.replication.format.BinaryFields;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The log's only kind of record, written and synced as one. It says: the log matches up to {@code base}, and whatever
 * followed is replaced by these entries. A whole log is a batch too.
 *
 * @param commitIndex how far the log was known to be committed, so that a restart can apply that much at once
 */
public record LogBatch(HardState hardState, long commitIndex, Position base, List<RaftEntry> entries) {
    public static LogBatch empty(int replicas) {
        return new LogBatch(HardState.none(replicas), 0, Position.START, List.of());
    }

    static LogBatch read(ByteBuffer from, int replicas) {
        HardState hardState = HardState.read(from, replicas);
        long commitIndex = BinaryFields.naturalLong(from);
        Position base = Position.read(from);
        List<RaftEntry> entries = RaftEntry.readAll(from, base.term());
        LogBatch batch = new LogBatch(hardState.withLossWarnings(LossWarnings.read(from)), commitIndex, base, entries);
        BinaryFields.require(commitIndex <= batch.last().index(), "more is committed than was logged");
        return batch;
    }

    void write(ByteBuffer to) {
        hardState.write(to);
        base.write(to.putLong(commitIndex));
        RaftEntry.writeAll(to, entries);
        hardState.lossWarnings().write(to);
    }

    int encodedBytes() {
        return hardState.encodedBytes()
                + Long.BYTES
                + Position.BYTES
                + RaftEntry.encodedBytes(entries)
                + hardState.lossWarnings().encodedBytes();
    }

    public Position last() {
        return end(base, entries);
    }

    /** The position of the last of these entries, or the base if there are none. */
    public static Position end(Position base, List<RaftEntry> entries) {
        return entries.isEmpty()
                ? base
                : new Position(entries.get(entries.size() - 1).term(), base.index() + entries.size());
    }

    public LogBatch with(HardState newHardState) {
        return new LogBatch(newHardState, commitIndex, base, entries);
    }

    /** The log that is left once a snapshot at or past its base stands for all up to there. */
    public LogBatch after(Position snapshot) {
        Splice log = new Splice(base);
        log.add(base, entries);
        List<RaftEntry> rest = log.holds(snapshot)
                ? entries.subList((int) (snapshot.index() - base.index()), entries.size())
                : List.of();
        return new LogBatch(hardState, Math.max(commitIndex, snapshot.index()), snapshot, rest);
    }
}
