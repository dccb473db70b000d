package io.crossvenue.core.ledger;

import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/**
 * A sorted map of numbers from 0 up, in two arrays, for keys that mostly arrive in rising order. A removal leaves a hole,
 * and the holes are closed once they are the greater part. The collector has nothing in it to follow.
 */
final class SortedLongs {
    static final long NONE = -1;

    private static final int CAPACITY_MIN = 4;

    private long[] keys;
    private long[] values;
    private int used;
    private int holes;

    SortedLongs() {
        keys = new long[CAPACITY_MIN];
        values = new long[CAPACITY_MIN];
    }

    SortedLongs(SortedLongs other) {
        keys = other.keys.clone();
        values = other.values.clone();
        used = other.used;
        holes = other.holes;
    }

    /** The keys that follow this one, each from the last, until there is none. */
    static LongStream walk(long from, LongUnaryOperator next) {
        return LongStream.iterate(next.applyAsLong(from), key -> key != NONE, next);
    }

    boolean isEmpty() {
        return used == holes;
    }

    long get(long key) {
        int place = search(key);
        return place < 0 ? NONE : values[place];
    }

    /** Returns the value that it replaces. */
    long put(long key, long value) {
        int place = search(key);
        if (place >= 0) {
            long old = values[place];
            holes -= old == NONE ? 1 : 0;
            values[place] = value;
            return old;
        }
        if (used == keys.length) {
            resize(2 * used);
        }
        place = -place - 1;
        System.arraycopy(keys, place, keys, place + 1, used - place);
        System.arraycopy(values, place, values, place + 1, used - place);
        keys[place] = key;
        values[place] = value;
        used++;
        return NONE;
    }

    void remove(long key) {
        int place = search(key);
        if (place >= 0 && values[place] != NONE) {
            values[place] = NONE;
            if (2 * ++holes > used + CAPACITY_MIN) {
                closeHoles();
            }
        }
    }

    /** The lowest key above this one whose value is wanted. */
    long keyAbove(long key, LongPredicate wanted) {
        int found = search(key);
        return scan(found < 0 ? -found - 1 : found + 1, 1, wanted);
    }

    /** The highest key below this one whose value is wanted. */
    long keyBelow(long key, LongPredicate wanted) {
        int found = search(key);
        return scan(found < 0 ? -found - 2 : found - 1, -1, wanted);
    }

    /** In the order of their keys. */
    long[] values() {
        return Arrays.stream(values, 0, used).filter(value -> value != NONE).toArray();
    }

    private long scan(int from, int step, LongPredicate wanted) {
        for (int place = from; place >= 0 && place < used; place += step) {
            if (values[place] != NONE && wanted.test(values[place])) {
                return keys[place];
            }
        }
        return NONE;
    }

    /** As {@link Arrays#binarySearch}. A key in a run of consecutive ones up to the last is found at once. */
    private int search(long key) {
        if (used == 0 || key > keys[used - 1]) {
            return -used - 1;
        }
        int earliest = key < 0 ? 0 : (int) Math.max(0, used - 1 - (keys[used - 1] - key));
        return keys[earliest] == key ? earliest : Arrays.binarySearch(keys, earliest, used, key);
    }

    private void closeHoles() {
        int kept = 0;
        for (int place = 0; place < used; place++) {
            if (values[place] != NONE) {
                keys[kept] = keys[place];
                values[kept++] = values[place];
            }
        }
        used = kept;
        holes = 0;
        if (keys.length > 8 * (used + CAPACITY_MIN)) {
            resize(2 * (used + CAPACITY_MIN));
        }
    }

    private void resize(int capacity) {
        keys = Arrays.copyOf(keys, capacity);
        values = Arrays.copyOf(values, capacity);
    }
}
