package io.crossvenue.router;

/**
 * An archive's bounds.
 *
 * @param retentionMillis how long it keeps a finished order
 * @param backlogMax more orders than this wait for the disk only if no majority has them
 * @param readsMax reads of each kind that may wait for the disk
 * @param unindexedMax it writes its indexes and holdings at least once for this many orders
 */
public record ArchiveOptions(long retentionMillis, int backlogMax, int readsMax, int unindexedMax) {
    public static final ArchiveOptions DEFAULT = new ArchiveOptions(7 * 24 * 3_600_000L, 50_000, 4_096, 32_000);

    public ArchiveOptions withRetentionMillis(long millis) {
        return new ArchiveOptions(millis, backlogMax, readsMax, unindexedMax);
    }

    public ArchiveOptions withQueues(int backlog, int reads) {
        return new ArchiveOptions(retentionMillis, backlog, reads, unindexedMax);
    }

    public ArchiveOptions withUnindexedMax(int orders) {
        return new ArchiveOptions(retentionMillis, backlogMax, readsMax, orders);
    }
}
