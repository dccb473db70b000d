package io.crossvenue.router;

import io.crossvenue.core.history.ForgottenOrders;

/**
 * An archive's bounds.
 *
 * @param retentionMillis how long it keeps a finished order
 * @param backlogMax more orders than this wait for the disk only if no majority has them
 * @param readsMax reads of each kind that may wait for the disk
 * @param unindexedMax it writes its indexes and holdings at least once for this many orders
 * @param forgottenNamedMax how many lost orders the ledger knows by their ids. It keeps the older ones in a filter
 */
public record ArchiveOptions(
        long retentionMillis, int backlogMax, int readsMax, int unindexedMax, int forgottenNamedMax) {
    public static final ArchiveOptions DEFAULT =
            new ArchiveOptions(7 * 24 * 3_600_000L, 50_000, 4_096, 32_000, ForgottenOrders.ORDERS_MAX);

    public ArchiveOptions withRetentionMillis(long millis) {
        return new ArchiveOptions(millis, backlogMax, readsMax, unindexedMax, forgottenNamedMax);
    }

    public ArchiveOptions withQueues(int backlog, int reads) {
        return new ArchiveOptions(retentionMillis, backlog, reads, unindexedMax, forgottenNamedMax);
    }

    public ArchiveOptions withUnindexedMax(int orders) {
        return new ArchiveOptions(retentionMillis, backlogMax, readsMax, orders, forgottenNamedMax);
    }

    public ArchiveOptions withForgottenNamedMax(int orders) {
        return new ArchiveOptions(retentionMillis, backlogMax, readsMax, unindexedMax, orders);
    }
}
