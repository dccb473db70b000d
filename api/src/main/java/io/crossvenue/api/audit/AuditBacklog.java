package io.crossvenue.api.audit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;

/**
 * The entries that wait to be written. No sender may hold more of the room than is still free, so those who flood it leave
 * room for those who do not, and the senders take turns. Any thread may use it.
 */
final class AuditBacklog {
    static final int BYTES_MAX = 32 << 20;

    /** A sender's entries are kept whole while it holds no more than the free room divided by this. */
    private static final int WHOLE_SHARE = 8;

    private static final int ENTRY_BYTES = 256;
    private static final int BATCH_BYTES = 32 << 10;

    private final Map<String, Queue<AuditEntry>> inTurn = new LinkedHashMap<>();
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
        inTurn.computeIfAbsent(sender, first -> new ArrayDeque<>()).add(entry);
        count(sender, weight(entry));
        return true;
    }

    /** Removes the oldest entries of each sender in turn. One who fills the batch goes to the back. */
    synchronized List<AuditEntry> nextBatch() {
        List<AuditEntry> batch = new ArrayList<>();
        for (long enough = freeBytes + BATCH_BYTES; freeBytes < enough && !inTurn.isEmpty(); ) {
            String sender = inTurn.keySet().iterator().next();
            Queue<AuditEntry> own = Objects.requireNonNull(inTurn.remove(sender));
            while (freeBytes < enough && !own.isEmpty()) {
                count(sender, -weight(own.element()));
                batch.add(own.remove());
            }
            if (!own.isEmpty()) {
                inTurn.put(sender, own);
            }
        }
        return batch;
    }

    synchronized int size() {
        return inTurn.values().stream().mapToInt(Queue::size).sum();
    }

    private void count(String sender, long bytes) {
        bytesBySender.merge(sender, bytes, Long::sum);
        freeBytes -= bytes;
    }

    private static long weight(AuditEntry entry) {
        return (long) ENTRY_BYTES + entry.bytes();
    }
}
