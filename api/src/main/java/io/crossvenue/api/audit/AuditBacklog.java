package io.crossvenue.api.audit;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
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

    private final Map<String, Sender> senders = new HashMap<>();
    private final Queue<Sender> waiting = new PriorityQueue<>();
    /** The last batch's senders are still being charged, so they are not among the waiting. */
    private final List<Sender> lastServed = new ArrayList<>();

    private long freeBytes = BYTES_MAX;
    private long arrivals;
    private int size;

    /** An entry whose turn has come. */
    record Turn(AuditEntry entry, Sender sender) {}

    /** One sender's entries, and the time that the writer has spent on its last ones. */
    static final class Sender implements Comparable<Sender> {
        private final Queue<AuditEntry> entries = new ArrayDeque<>(2);
        private long bytes;
        private long spentNs;
        private long arrival;
        private boolean served;

        /** Some texts take far longer to search for keys than others of their size. Call it before asking for the next batch. */
        void charge(long ns) {
            spentNs += ns;
        }

        @Override
        public int compareTo(Sender other) {
            return spentNs == other.spentNs
                    ? Long.compare(arrival, other.arrival)
                    : Long.compare(spentNs, other.spentNs);
        }
    }

    /** Returns whether the entry was taken, whole or shortened. */
    synchronized boolean offer(String name, AuditEntry whole) {
        Sender sender = senders.computeIfAbsent(name, first -> new Sender());
        AuditEntry entry = sender.bytes + weight(whole) <= freeBytes / WHOLE_SHARE
                ? whole
                : whole.details().shorten(whole);
        if (sender.bytes + weight(entry) > freeBytes) {
            return false;
        }
        if (sender.entries.isEmpty() && !sender.served) {
            queue(sender);
        }
        sender.entries.add(entry);
        sender.bytes += weight(entry);
        freeBytes -= weight(entry);
        size++;
        return true;
    }

    /**
     * Removes the oldest entries of each sender, beginning with the sender who has had least of the writer's time. A batch that
     * takes a sender's last entry clears its earlier charges.
     */
    synchronized List<Turn> nextBatch() {
        for (Sender sender : lastServed) {
            sender.served = false;
            if (!sender.entries.isEmpty()) {
                queue(sender);
            }
        }
        lastServed.clear();
        List<Turn> batch = new ArrayList<>();
        for (long enough = freeBytes + BATCH_BYTES; freeBytes < enough && !waiting.isEmpty(); ) {
            Sender sender = waiting.remove();
            while (freeBytes < enough && !sender.entries.isEmpty()) {
                AuditEntry entry = sender.entries.remove();
                sender.bytes -= weight(entry);
                freeBytes += weight(entry);
                batch.add(new Turn(entry, sender));
            }
            sender.spentNs = sender.entries.isEmpty() ? 0 : sender.spentNs;
            sender.served = true;
            lastServed.add(sender);
        }
        size -= batch.size();
        return batch;
    }

    synchronized int size() {
        return size;
    }

    private void queue(Sender sender) {
        sender.arrival = arrivals++;
        waiting.add(sender);
    }

    private static long weight(AuditEntry entry) {
        return (long) ENTRY_BYTES + entry.bytes();
    }
}
