package io.crossvenue.core.ledger;

import java.util.function.LongConsumer;

/**
 * Order numbers by a hash that any number of them may share. Only a hash's newest number is stored under it, and the others are
 * linked to that, since a table that probes linearly is slow with many equal hashes. It is all arrays, so a copy visits no order.
 */
final class NumbersByHash {
    private static final long NONE = 0;

    private final KeyHashes newest;

    /** Each number's neighbours among those of its hash, by {@link #linkOf}. */
    private final KeyHashes older;

    private final KeyHashes newer;

    NumbersByHash() {
        newest = new KeyHashes();
        older = new KeyHashes();
        newer = new KeyHashes();
    }

    NumbersByHash(NumbersByHash other) {
        newest = new KeyHashes(other.newest);
        older = new KeyHashes(other.older);
        newer = new KeyHashes(other.newer);
    }

    void forEach(long hash, LongConsumer numbers) {
        for (long number = get(newest, hash); number != NONE; number = get(older, linkOf(number))) {
            numbers.accept(number);
        }
    }

    void add(long hash, long number) {
        link(replace(newest, hash, number), number);
    }

    /** The number must have been added under this hash. */
    void remove(long hash, long number) {
        long before = replace(older, linkOf(number), NONE);
        long after = replace(newer, linkOf(number), NONE);
        if (after == NONE) {
            replace(newest, hash, before);
        }
        link(before, after);
    }

    private void link(long before, long after) {
        if (before != NONE) {
            replace(newer, linkOf(before), after);
        }
        if (after != NONE) {
            replace(older, linkOf(after), before);
        }
    }

    /** Spreads consecutive numbers over a table. No two numbers give the same. */
    private static long linkOf(long number) {
        return Long.reverseBytes(number * 0x9E3779B97F4A7C15L);
    }

    private static long get(KeyHashes table, long hash) {
        return table.find(hash, Long.MAX_VALUE);
    }

    /** Returns the number that was there. */
    private static long replace(KeyHashes table, long hash, long number) {
        long old = get(table, hash);
        if (old != NONE) {
            table.remove(hash, old);
        }
        if (number != NONE) {
            table.add(hash, number);
        }
        return old;
    }
}
