package io.crossvenue.router;

import io.crossvenue.core.history.ForgottenOrders;

/**
 * An archive's bounds.
 *
 * @param retentionMillis how long it keeps a finished order
 * @param backlogMax more orders than this wait for the disk only if no majority has them
 * @param readsMax reads of each kind that may wait for the disk
 * @param unindexedMax it writes its indexes and holdings at least once for this many orders
 * @param forgottenListedMax a venue's list skips ahead after this many ended children that neither it nor the log has
 */
public record ArchiveOptions(
        long retentionMillis, int backlogMax, int readsMax, int unindexedMax, int forgottenListedMax) {
    public static final ArchiveOptions DEFAULT =
            new ArchiveOptions(7 * 24 * 3_600_000L, 50_000, 4_096, 32_000, ForgottenOrders.ORDERS_MAX);

    public ArchiveOptions withRetentionMillis(long millis) {
        return new ArchiveOptions(millis, backlogMax, readsMax, unindexedMax, forgottenListedMax);
    }

    public ArchiveOptions withQueues(int backlog, int reads) {
        return new ArchiveOptions(retentionMillis, backlog, reads, unindexedMax, forgottenListedMax);
    }

    public ArchiveOptions withUnindexedMax(int orders) {
        return new ArchiveOptions(retentionMillis, backlogMax, readsMax, orders, forgottenListedMax);
    }

    public ArchiveOptions withForgottenListedMax(int children) {
        return new ArchiveOptions(retentionMillis, backlogMax, readsMax, unindexedMax, children);
    }
}
