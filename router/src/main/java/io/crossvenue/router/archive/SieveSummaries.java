package io.crossvenue.router.archive;

import io.crossvenue.core.order.OrderFilter;
import io.crossvenue.core.order.OrderTraits;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Bloom filters of the sieve's newest blocks, so that a search reads only the few that may hold a match. Searches make them as they
 * read, and the writer drops that of each block that it adds to. They are never stored. See journal/finding-orders.md.
 */
final class SieveSummaries {
    /** For all shards together. They take 50 MB, and cover twelve million orders. */
    private static final int BLOCKS_MAX = 12_000;

    private final NavigableMap<Long, Summary> byBlock = new TreeMap<>();
    private long writes;

    /** Of all the written rows of one block. */
    static final class Summary {
        private static final int WORD_BITS = 9;

        private final long[] words = new long[1 << WORD_BITS];
        private long earliestMicros = Long.MAX_VALUE;
        private long latestMicros = Long.MIN_VALUE;

        void addRow(byte[] stored) {
            ByteBuffer row = ByteBuffer.wrap(stored);
            earliestMicros = Math.min(earliestMicros, row.getLong(0));
            latestMicros = Math.max(latestMicros, row.getLong(Long.BYTES));
            LongConsumer add = this::add;
            for (int at = SieveRows.TIMES_BYTES; at < stored.length; at += SieveRows.ENTRY_BYTES) {
                OrderTraits.forEachKey(row.getLong(at), add);
                add.accept(row.getInt(at + Long.BYTES) & ~SieveRows.PLACE);
            }
        }

        private boolean mayMatch(OrderFilter filter, OrderTraits traits) {
            return filter.overlaps(earliestMicros, latestMicros)
                    && (filter.clientOrderId().isEmpty() || mayHave(SieveRows.idBits(filter.clientOrderId())))
                    && traits.mayBeAmong(this::mayHave);
        }

        private void add(long key) {
            long hash = mix(key);
            words[wordOf(hash)] |= bitsOf(hash);
        }

        private boolean mayHave(long key) {
            long hash = mix(key);
            return (bitsOf(hash) & ~words[wordOf(hash)]) == 0;
        }

        private static long mix(long key) {
            return (key ^ (key >>> Integer.SIZE)) * 0x9E3779B97F4A7C15L;
        }

        private static int wordOf(long hash) {
            return (int) (hash >>> (Long.SIZE - WORD_BITS));
        }

        /** A key's four bits share a word, so that a test misses the cache only once. A shift uses six bits of its count. */
        private static long bitsOf(long hash) {
            return (1L << (hash >>> 31)) | (1L << (hash >>> 37)) | (1L << (hash >>> 43)) | (1L << (hash >>> 49));
        }
    }

    /** Ask before reading the rows of a new summary. */
    synchronized long writes() {
        return writes;
    }

    /** Call it after the write, and while searches still find its rows among the unwritten ones. */
    synchronized void written(Collection<Long> blocks) {
        writes++;
        blocks.forEach(byBlock::remove);
    }

    synchronized boolean wants(long block, int shards) {
        return !byBlock.containsKey(block) && (byBlock.size() < BLOCKS_MAX / shards || byBlock.lowerKey(block) != null);
    }

    /** One that was made during a write may lack its rows, and is not kept. */
    synchronized void offer(long block, Summary summary, long writesBefore, int shards) {
        if (writes == writesBefore) {
            byBlock.put(block, summary);
            if (byBlock.size() > BLOCKS_MAX / shards) {
                byBlock.pollFirstEntry();
            }
        }
    }

    /** This block, or the next lower one whose written rows may hold a match. */
    synchronized long skip(long block, OrderFilter filter, OrderTraits traits) {
        long next = block;
        for (var each : byBlock.headMap(block, true).descendingMap().entrySet()) {
            if (each.getKey() != next || each.getValue().mayMatch(filter, traits)) {
                break;
            }
            next--;
        }
        return next;
    }
}
