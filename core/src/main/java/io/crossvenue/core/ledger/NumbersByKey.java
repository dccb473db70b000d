package io.crossvenue.core.ledger;

import java.util.HashMap;
import java.util.Map;
import java.util.stream.LongStream;

/** A sorted set of order numbers for each key. A copy shares each set with its original until either changes it. */
final class NumbersByKey<K> {
    private final Map<K, Owned> sets;

    /** Only a set with this mark may be changed in place. */
    private Object mark = new Object();

    private record Owned(Object mark, SortedLongs numbers) {}

    NumbersByKey() {
        sets = new HashMap<>();
    }

    NumbersByKey(NumbersByKey<K> other) {
        sets = new HashMap<>(other.sets);
        other.mark = new Object();
    }

    boolean isEmpty() {
        return sets.isEmpty();
    }

    boolean has(K key) {
        return sets.containsKey(key);
    }

    /** The key's lowest number above this one, or {@link SortedLongs#NONE}. */
    long above(K key, long number) {
        Owned set = sets.get(key);
        return set == null ? SortedLongs.NONE : set.numbers().keyAbove(number, any -> true);
    }

    /** Lowest first. */
    LongStream of(K key) {
        return SortedLongs.walk(0, number -> above(key, number));
    }

    void add(K key, long number) {
        writable(key).put(number, 0);
    }

    void remove(K key, long number) {
        SortedLongs numbers = writable(key);
        numbers.remove(number);
        if (numbers.isEmpty()) {
            sets.remove(key);
        }
    }

    private SortedLongs writable(K key) {
        Owned set = sets.get(key);
        if (set == null || !set.mark().equals(mark)) {
            set = new Owned(mark, set == null ? new SortedLongs() : new SortedLongs(set.numbers()));
            sets.put(key, set);
        }
        return set.numbers();
    }
}
