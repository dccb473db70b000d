package io.crossvenue.core.order;

import io.crossvenue.core.Fingerprint;
import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.RandomAccess;

/** An immutable set of ids, at eight bytes for each. As a list, it gives their hashes in rising order. */
final class IdHashes extends AbstractList<Long> implements RandomAccess {
    private static final IdHashes EMPTY = new IdHashes(new long[0]);

    private final long[] hashes;

    private IdHashes(long[] hashes) {
        this.hashes = hashes;
    }

    static IdHashes of(List<Long> hashes) {
        if (hashes instanceof IdHashes own) {
            return own;
        }
        return hashes.isEmpty()
                ? EMPTY
                : new IdHashes(hashes.stream().mapToLong(hash -> hash).sorted().toArray());
    }

    boolean has(String id) {
        return hashes.length > 0 && Arrays.binarySearch(hashes, Fingerprint.of(id)) >= 0;
    }

    IdHashes plus(List<String> ids) {
        long[] added = ids.stream().mapToLong(Fingerprint::of).sorted().toArray();
        long[] all = new long[hashes.length + added.length];
        for (int at = 0, old = 0; at < all.length; at++) {
            int next = at - old;
            all[at] = next == added.length || (old < hashes.length && hashes[old] <= added[next])
                    ? hashes[old++]
                    : added[next];
        }
        return new IdHashes(all);
    }

    @Override
    public Long get(int place) {
        return hashes[place];
    }

    @Override
    public int size() {
        return hashes.length;
    }
}
