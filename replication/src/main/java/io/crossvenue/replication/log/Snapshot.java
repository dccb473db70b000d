package io.crossvenue.replication.log;

/** The state machine's state once it had applied the entry at this position. */
@SuppressWarnings("ArrayRecordComponent")
public record Snapshot(Position position, byte[] state) {
    public static final Snapshot NONE = new Snapshot(Position.START, new byte[0]);

    public boolean exists() {
        return position.index() > 0;
    }
}
