package io.crossvenue.core.order;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;

/**
 * An immutable list that is extended in constant time. It shares its array with the list that it extends, and sees only
 * its own prefix of that. Any thread may read it, but only the shard's may extend it. Short lists stay plain.
 */
public final class GrowingList<T> extends AbstractList<T> implements RandomAccess {
    static final int SHORT = 16;

    private final T[] items;
    private final int size;
    private boolean extended;

    private GrowingList(T[] items, int size) {
        this.items = items;
        this.size = size;
    }

    public static <T> List<T> plus(List<T> list, T item) {
        int size = list.size();
        if (size <= 1) {
            return size == 0 ? List.of(item) : List.of(list.get(0), item);
        }
        T[] items = list instanceof GrowingList<T> own ? own.lend() : arrayOf(list, size < SHORT ? size + 1 : 2 * size);
        items[size] = item;
        return size < SHORT ? List.of(items) : new GrowingList<>(items, size + 1);
    }

    @Override
    public T get(int place) {
        return items[Objects.checkIndex(place, size)];
    }

    @Override
    public int size() {
        return size;
    }

    /** A list that has been extended before cannot lend its array a second time. */
    private T[] lend() {
        boolean lends = !extended && size < items.length;
        extended = true;
        return lends ? items : Arrays.copyOf(items, size + size / 2);
    }

    @SuppressWarnings("unchecked") // The array never leaves this class.
    private static <T> T[] arrayOf(List<T> list, int length) {
        return (T[]) list.toArray(new Object[length]);
    }
}
