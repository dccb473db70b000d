package io.crossvenue.core.desk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Finds the contracts that may have a symbol. It keeps only each symbol's hash, in buckets, because a shard's thread builds
 * it whenever it takes a whole desk, and sorting a million symbols takes seconds. An edit copies only the buckets that it
 * touches. Immutable.
 */
final class SymbolIndex {
    private static final int BUCKET_BITS = 13;

    static final SymbolIndex EMPTY = new SymbolIndex(new Bucket[1 << BUCKET_BITS]);

    private final @Nullable Bucket[] buckets;

    private SymbolIndex(@Nullable Bucket[] buckets) {
        this.buckets = buckets;
    }

    /** The names of all contracts with this symbol on some venue, and perhaps of a few others. */
    List<String> candidates(String symbol) {
        Bucket bucket = buckets[placeOf(symbol)];
        List<String> names = new ArrayList<>();
        for (int i = 0; bucket != null && i < bucket.size; i++) {
            if (bucket.hashes[i] == symbol.hashCode()) {
                names.add(bucket.contracts[i]);
            }
        }
        return names;
    }

    /** Gathers changes for the next index. Use it no more after {@link #done}. */
    final class Edit {
        private final @Nullable Bucket[] edited = buckets.clone();
        private final boolean[] copied = new boolean[edited.length];

        void add(String symbol, String contract) {
            own(symbol).add(symbol.hashCode(), contract);
        }

        void remove(String symbol, String contract) {
            own(symbol).remove(symbol.hashCode(), contract);
        }

        SymbolIndex done() {
            return new SymbolIndex(edited);
        }

        private Bucket own(String symbol) {
            int place = placeOf(symbol);
            Bucket bucket = edited[place];
            if (bucket == null || !copied[place]) {
                bucket = bucket == null ? new Bucket() : bucket.copy();
                edited[place] = bucket;
                copied[place] = true;
            }
            return bucket;
        }
    }

    /** Symbols often differ only in their last digits, and the multiplication spreads those over the top bits. */
    private static int placeOf(String symbol) {
        return (symbol.hashCode() * 0x9E3779B9) >>> (Integer.SIZE - BUCKET_BITS);
    }

    private static final class Bucket {
        int[] hashes = {};
        String[] contracts = {};
        int size;

        Bucket copy() {
            Bucket copy = new Bucket();
            copy.hashes = Arrays.copyOf(hashes, size + 1);
            copy.contracts = Arrays.copyOf(contracts, size + 1);
            copy.size = size;
            return copy;
        }

        void add(int hash, String contract) {
            if (size == hashes.length) {
                hashes = Arrays.copyOf(hashes, size + size / 2 + 1);
                contracts = Arrays.copyOf(contracts, hashes.length);
            }
            hashes[size] = hash;
            contracts[size++] = contract;
        }

        void remove(int hash, String contract) {
            for (int i = 0; i < size; i++) {
                if (hashes[i] == hash && contracts[i].equals(contract)) {
                    size--;
                    hashes[i] = hashes[size];
                    contracts[i] = contracts[size];
                    return;
                }
            }
        }
    }
}
