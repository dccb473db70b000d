package io.crossvenue.replication.log;

/**
 * What was found in a replica's folder.
 *
 * @param copy as much as could be read
 * @param serial of the last batch that was read; each batch has the next
 */
public record StoredLog(ReplicaCopy copy, long serial, Condition condition) {
    /** Whether a folder shows that it has lost something. An old copy of a folder looks intact. */
    public enum Condition {
        INTACT,
        DAMAGED,
        EMPTY
    }
}
