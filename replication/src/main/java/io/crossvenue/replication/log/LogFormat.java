package io.crossvenue.replication.log;

import io.crossvenue.replication.format.BinaryFields;
import io.crossvenue.replication.format.FormatException;
import io.crossvenue.replication.format.Seal;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The bytes of one shard's batches and snapshots, on disk and when copied between replicas. */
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
