package io.crossvenue.core.history;

import java.util.AbstractList;
import java.util.List;
import java.util.RandomAccess;

/**
 * A Bloom filter of the tags for which {@link ForgottenOrders} had no room. It matches every one of them, and some others:
 * 1 in 12,000 once it has a million, and 1 in 21 with ten million. It is immutable, and is stored as a list of its words.
 */
final class DroppedTags extends AbstractList<Long> implements RandomAccess {
    static final DroppedTags NONE = new DroppedTags(new long[0]);

    /** Stored data depends on these, so they may never change. The filter takes 8 MiB. */
    private static final int INDEX_BITS = 26;

    private static final long[] HASHES = {0x9E3779B97F4A7C15L, 0xBF58476D1CE4E5B9L, 0x94D049BB133111EBL};

    private final long[] words;

    private DroppedTags(long[] words) {
        this.words = words;
    }

    static DroppedTags of(List<Long> stored) {
        return stored instanceof DroppedTags own
                ? own
                : new DroppedTags(stored.stream().mapToLong(Long::longValue).toArray());
    }

    DroppedTags plus(long[] tags) {
        long[] more = isEmpty() ? new long[(1 << INDEX_BITS) / Long.SIZE] : words.clone();
        for (long tag : tags) {
            for (long hash : HASHES) {
                int bit = bitOf(tag, hash);
                more[bit / Long.SIZE] |= 1L << (bit % Long.SIZE);
            }
        }
        return new DroppedTags(more);
    }

    boolean mayHave(long tag) {
        for (long hash : HASHES) {
            int bit = bitOf(tag, hash);
            if (isEmpty() || (words[bit / Long.SIZE] & 1L << (bit % Long.SIZE)) == 0) {
                return false;
            }
        }
        return true;
    }

    private static int bitOf(long tag, long hash) {
        return (int) ((tag * hash) >>> (Long.SIZE - INDEX_BITS));
    }

    @Override
    public Long get(int index) {
        return words[index];
    }

    @Override
    public int size() {
        return words.length;
    }
}
