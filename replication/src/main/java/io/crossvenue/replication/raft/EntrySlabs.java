package io.crossvenue.replication.raft;

import io.crossvenue.replication.log.RaftEntry;

/**
 * Lays the log's entries end to end in large arrays. Entries stay in memory for seconds, so the collector would copy each
 * twice. An array is never written over, and is freed with its last entry.
 */
final class EntrySlabs {
    /** G1 never moves an array that fills half a region. This one fills two regions of a 2 GB heap, with its header. */
    static final int SLAB_BYTES_MAX = (2 << 20) - 64;

    /** Each is twice as large as the last, so that a log with few entries stays small. */
    private byte[] slab = new byte[4 << 10];

    private int used;

    /** The same entry, in a slab unless it would waste much of one. */
    RaftEntry keep(RaftEntry entry) {
        int length = entry.length();
        if (length > SLAB_BYTES_MAX / 8) {
            return entry;
        }
        if (length > slab.length - used) {
            slab = new byte[Math.min(SLAB_BYTES_MAX, 2 * Math.max(slab.length, length))];
            used = 0;
        }
        System.arraycopy(entry.array(), entry.start(), slab, used, length);
        used += length;
        return new RaftEntry(entry.term(), slab, used - length, length);
    }
}
