package io.crossvenue.replication.log;

/** All that a replica holds: a snapshot, and the log that follows it. */
public record Copy(Snapshot snapshot, Batch log) {
    /** Joins a snapshot to a log whose base it has reached. */
    public static Copy of(Snapshot snapshot, Batch log) {
        return new Copy(snapshot, log.after(snapshot.position()));
    }

    public Copy with(Promises promises) {
        return new Copy(snapshot, log.with(promises));
    }
}
