package io.crossvenue.replication.log;

/** All that a replica holds: a snapshot, and the log that follows it. */
public record ReplicaCopy(Snapshot snapshot, LogBatch log) {
    /** Joins a snapshot to a log whose base it has reached. */
    public static ReplicaCopy of(Snapshot snapshot, LogBatch log) {
        return new ReplicaCopy(snapshot, log.after(snapshot.position()));
    }

    public ReplicaCopy with(HardState hardState) {
        return new ReplicaCopy(snapshot, log.with(hardState));
    }
}
