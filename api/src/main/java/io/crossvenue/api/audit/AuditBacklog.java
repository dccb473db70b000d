package io.crossvenue.api.audit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;

/**
 * The entries that wait to be written. No sender may hold more of the room than is still free, so those who flood it leave
 * room for those who do not. Any thread may use it.
 */
final class AuditBacklog {
    static final int BYTES_MAX = 32 << 20;

    /** A sender's entries are kept whole while it holds no more than the free room divided by this. */
    private static final int WHOLE_SHARE = 8;

    private static final int ENTRY_BYTES = 256;
    private static final int BATCH_BYTES = 1 << 20;

    private final Queue<AuditEntry> entries = new ArrayDeque<>();
    private final Map<String, Long> bytesBySender = new HashMap<>();
    private long freeBytes = BYTES_MAX;

    /** Returns whether the entry was taken, whole or shortened. */
    synchronized boolean offer(AuditEntry whole) {
        String sender = whole.sender();
        long held = bytesBySender.getOrDefault(sender, 0L);
        AuditEntry entry = held + weight(whole) <= freeBytes / WHOLE_SHARE
                ? whole
                : whole.details().shorten(whole);
        if (held + weight(entry) > freeBytes) {
            return false;
        }
        entries.add(entry);
        count(sender, weight(entry));
        return true;
    }

    /** Removes the oldest entries. */
    synchronized List<AuditEntry> nextBatch() {
        List<AuditEntry> batch = new ArrayList<>();
        for (long enough = freeBytes + BATCH_BYTES; freeBytes < enough && !entries.isEmpty(); ) {
            AuditEntry entry = entries.remove();
            batch.add(entry);
            count(entry.sender(), -weight(entry));
        }
        return batch;
    }

    synchronized int size() {
        return entries.size();
    }

    private void count(String sender, long bytes) {
        bytesBySender.merge(sender, bytes, Long::sum);
        freeBytes -= bytes;
    }

    private static long weight(AuditEntry entry) {
        return (long) ENTRY_BYTES + entry.bytes();
    }
}
