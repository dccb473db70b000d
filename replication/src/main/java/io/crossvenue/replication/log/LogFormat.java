package io.crossvenue.replication.log;

import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.format.FormatException;
import io.crossvenue.replication.format.Seal;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of one shard's batches and snapshots, on disk and when copied between replicas.
 *
 * <p>Each is inside a {@code Seal}, as is a witness. Integers are big-endian, and these are the fields, with their
 * bytes:
 *
 * <ul>
 *   <li>batch: serial 8, hard state, commit index 8, base position, entries, loss warnings
 *   <li>snapshot: position, length 4, state
 *   <li>witness: generation 8, serial 8, term 4, vote 4, position, commit index 8
 *   <li>position: term 4, index 8
 *   <li>hard state: term 4, vote 4, count 4, a generation of 8 for each replica
 *   <li>entries: count 4, and for each: term 4, length 4, bytes
 *   <li>loss warnings: to the end, for each: kind 1, serial 8, length 4, text
 * </ul>
 *
 * <p>A segment, {@code SERIAL.log}, is named for its first batch, and {@code spare} is the next one, filled with
 * zeros. Each start rewrites the log since the snapshot as one batch in a new segment. {@code snapshot.distrusted} is
 * the last snapshot that a replica gave up, and is never read.
 */
public final class LogFormat {
    private static final int BATCH_MAGIC = 0x43564C47; // CVLG
    private static final int SNAPSHOT_MAGIC = 0x4356534E; // CVSN

    private final Seal batches;
    private final Seal snapshots;
    private final int replicas;

    /** A batch, and its place among all that a replica has written. */
    record Numbered(long serial, LogBatch batch) {}

    public LogFormat(String identity, int shard, int replicas) {
        String owner = "shard " + shard + " of cluster " + identity;
        this.batches = new Seal(BATCH_MAGIC, owner);
        this.snapshots = new Seal(SNAPSHOT_MAGIC, owner);
        this.replicas = replicas;
    }

    public LogBatch emptyLog() {
        return LogBatch.empty(replicas);
    }

    byte[] encode(long serial, LogBatch batch) {
        return batches.wrap(Long.BYTES + batch.encodedBytes(), to -> batch.write(to.putLong(serial)));
    }

    @Nullable
    Numbered nextBatch(ByteBuffer from) {
        return batches.open(
                from, fields -> new Numbered(BinaryFields.naturalLong(fields), LogBatch.read(fields, replicas)));
    }

    byte[] encode(Snapshot snapshot) {
        return snapshots.wrap(Position.BYTES + Integer.BYTES + snapshot.state().length, to -> {
            snapshot.position().write(to);
            BinaryFields.putBytes(to, snapshot.state());
        });
    }

    @Nullable
    Snapshot nextSnapshot(ByteBuffer from) {
        return snapshots.open(from, fields -> new Snapshot(Position.read(fields), BinaryFields.bytes(fields)));
    }

    public byte[] encode(ReplicaCopy copy) {
        byte[] snapshot = encode(copy.snapshot());
        byte[] log = encode(0, copy.log());
        return BinaryFields.write(
                Math.addExact(snapshot.length, log.length),
                to -> to.put(snapshot).put(log));
    }

    public ReplicaCopy decodeCopy(ByteBuffer bytes) {
        return BinaryFields.parse(bytes, from -> {
            Snapshot snapshot = nextSnapshot(from);
            Numbered log = nextBatch(from);
            if (snapshot == null || log == null || !log.batch.base().equals(snapshot.position())) {
                throw new FormatException("a copy of a replica is damaged");
            }
            return new ReplicaCopy(snapshot, log.batch);
        });
    }
}
