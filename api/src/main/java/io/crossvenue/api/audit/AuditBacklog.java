package io.crossvenue.api.audit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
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

    private final Map<String, Queue<AuditEntry>> waiting = new LinkedHashMap<>();
    private final Map<String, Long> bytesBySender = new HashMap<>();
    private final Map<String, Long> spentNs = new HashMap<>();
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
        waiting.computeIfAbsent(sender, first -> new ArrayDeque<>()).add(entry);
        count(sender, weight(entry));
        return true;
    }

    /** Removes the oldest entries of each sender, beginning with the sender who has had least of the writer's time. */
    synchronized List<AuditEntry> nextBatch() {
        List<String> senders = new ArrayList<>(waiting.keySet());
        senders.sort(Comparator.comparingLong(sender -> spentNs.getOrDefault(sender, 0L)));
        List<AuditEntry> batch = new ArrayList<>();
        long enough = freeBytes + BATCH_BYTES;
        for (int next = 0; freeBytes < enough && next < senders.size(); next++) {
            String sender = senders.get(next);
            Queue<AuditEntry> own = Objects.requireNonNull(waiting.remove(sender));
            while (freeBytes < enough && !own.isEmpty()) {
                count(sender, -weight(own.element()));
                batch.add(own.remove());
            }
            if (own.isEmpty()) {
                spentNs.remove(sender);
            } else {
                waiting.put(sender, own);
            }
        }
        return batch;
    }

    /** Some texts take far longer to search for keys than others of their size. A batch that takes a sender's last entry clears its earlier charges. */
    synchronized void charge(String sender, long ns) {
        spentNs.merge(sender, ns, Long::sum);
    }

    synchronized int size() {
        return waiting.values().stream().mapToInt(Queue::size).sum();
    }

    private void count(String sender, long bytes) {
        bytesBySender.merge(sender, bytes, Long::sum);
        freeBytes -= bytes;
    }

    private static long weight(AuditEntry entry) {
        return (long) ENTRY_BYTES + entry.bytes();
    }
}
