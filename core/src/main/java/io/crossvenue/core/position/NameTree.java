package io.crossvenue.core.position;

import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map in the order of its names, as a B-tree. An edit copies one path, of about 600 bytes among a million names,
 * and shares the rest. So a copy costs nothing, and any thread may read one. A node goes only once it is empty.
 */
final class NameTree<V> {
    private static final int WIDTH = 32;
    private static final NameTree<?> EMPTY = new NameTree<>(new String[0], new Object[0], true);

    /** In a branch, no name in a child is before the child's name here, except in the first. */
    private final String[] names;

    /** A leaf's values, or a branch's children. */
    private final Object[] items;

    private final boolean leaf;

    private NameTree(String[] names, Object[] items, boolean leaf) {
        this.names = names;
        this.items = items;
        this.leaf = leaf;
    }

    @SuppressWarnings("unchecked") // It has no value.
    static <V> NameTree<V> empty() {
        return (NameTree<V>) EMPTY;
    }

    /** @param sorted with a value for each */
    static <V> NameTree<V> of(List<String> sorted, List<V> values) {
        return sorted.isEmpty() ? empty() : over(sorted.toArray(String[]::new), values.toArray(), true);
    }

    private static <V> NameTree<V> over(String[] names, Object[] items, boolean leaf) {
        NameTree<V> all = new NameTree<>(names, items, leaf);
        if (names.length <= WIDTH) {
            return all;
        }
        int count = (names.length + WIDTH - 1) / WIDTH;
        String[] firsts = new String[count];
        Object[] parts = new Object[count];
        for (int part = 0; part < count; part++) {
            int from = (int) ((long) names.length * part / count);
            firsts[part] = names[from];
            parts[part] = all.slice(from, (int) ((long) names.length * (part + 1) / count));
        }
        return over(firsts, parts, false);
    }

    boolean isEmpty() {
        return names.length == 0;
    }

    @Nullable
    V get(String name) {
        NameTree<V> node = leafOf(name);
        int place = Arrays.binarySearch(node.names, name);
        return place < 0 ? null : node.value(place);
    }

    /** Its own copy of the name, if it has one. */
    String shared(String name) {
        NameTree<V> node = leafOf(name);
        int place = Arrays.binarySearch(node.names, name);
        return place < 0 ? name : node.names[place];
    }

    /** A null value removes the name. */
    NameTree<V> with(String name, @Nullable V value) {
        NameTree<V> root = edited(name, value);
        while (!root.leaf && root.names.length == 1) {
            root = root.child(0);
        }
        return root.isEmpty() ? empty() : root.names.length > WIDTH ? over(root.names, root.items, root.leaf) : root;
    }

    /** The entries whose names follow this one, in order. */
    Iterator<Map.Entry<String, V>> after(String name) {
        return new Walk(name);
    }

    /** The same, while their names begin with the prefix. */
    Stream<Map.Entry<String, V>> after(String name, String prefix) {
        Iterator<Map.Entry<String, V>> entries = after(name.compareTo(prefix) < 0 ? prefix : name);
        return StreamSupport.stream(Spliterators.spliteratorUnknownSize(entries, Spliterator.ORDERED), false)
                .takeWhile(entry -> entry.getKey().startsWith(prefix));
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(Object other) {
        return this == other
                || (other instanceof NameTree<?> that
                        && after("", "").toList().equals(that.after("", "").toList()));
    }

    @Override
    public int hashCode() {
        return after("", "").mapToInt(Object::hashCode).sum();
    }

    /** The result may be empty, or one too wide. */
    private NameTree<V> edited(String name, @Nullable V value) {
        if (leaf) {
            int place = Arrays.binarySearch(names, name);
            if (value == null) {
                return place < 0 ? this : without(place);
            }
            return place < 0 ? inserting(~place, name, value) : replacing(place, value);
        }
        int place = childOf(name);
        NameTree<V> child = child(place).edited(name, value);
        if (child.isEmpty()) {
            return without(place);
        } else if (child.names.length <= WIDTH) {
            return replacing(place, child);
        }
        int half = child.names.length / 2;
        return replacing(place, child.slice(0, half))
                .inserting(place + 1, child.names[half], child.slice(half, child.names.length));
    }

    private NameTree<V> replacing(int place, Object item) {
        Object[] next = items.clone();
        next[place] = item;
        return new NameTree<>(names, next, leaf);
    }

    private NameTree<V> inserting(int place, String name, Object item) {
        return new NameTree<>(inserted(names, place, name), inserted(items, place, item), leaf);
    }

    private NameTree<V> without(int place) {
        return new NameTree<>(removed(names, place), removed(items, place), leaf);
    }

    private NameTree<V> slice(int from, int to) {
        return new NameTree<>(Arrays.copyOfRange(names, from, to), Arrays.copyOfRange(items, from, to), leaf);
    }

    private static <T> T[] inserted(T[] array, int place, T item) {
        T[] longer = Arrays.copyOf(array, array.length + 1);
        System.arraycopy(array, place, longer, place + 1, array.length - place);
        longer[place] = item;
        return longer;
    }

    private static <T> T[] removed(T[] array, int place) {
        T[] shorter = Arrays.copyOf(array, array.length - 1);
        System.arraycopy(array, place + 1, shorter, place, shorter.length - place);
        return shorter;
    }

    private NameTree<V> leafOf(String name) {
        NameTree<V> node = this;
        while (!node.leaf) {
            node = node.child(node.childOf(name));
        }
        return node;
    }

    private int childOf(String name) {
        int place = Arrays.binarySearch(names, 1, names.length, name);
        return place < 0 ? ~place - 1 : place;
    }

    @SuppressWarnings("unchecked") // See items.
    private NameTree<V> child(int place) {
        return (NameTree<V>) items[place];
    }

    @SuppressWarnings("unchecked") // See items.
    private V value(int place) {
        return (V) items[place];
    }

    /** The first leaf that has a later name than this, or null. */
    private @Nullable NameTree<V> leafAfter(String name) {
        if (leaf) {
            return !isEmpty() && names[names.length - 1].compareTo(name) > 0 ? this : null;
        }
        NameTree<V> found = null;
        for (int place = childOf(name); found == null && place < names.length; place++) {
            found = child(place).leafAfter(name);
        }
        return found;
    }

    private final class Walk implements Iterator<Map.Entry<String, V>> {
        private @Nullable NameTree<V> node;
        private int place;

        Walk(String after) {
            node = leafAfter(after);
            place = node == null ? 0 : Math.abs(Arrays.binarySearch(node.names, after) + 1);
        }

        @Override
        public boolean hasNext() {
            return node != null;
        }

        @Override
        public Map.Entry<String, V> next() {
            if (node == null) {
                throw new NoSuchElementException();
            }
            Map.Entry<String, V> entry = Map.entry(node.names[place], node.value(place));
            if (++place == node.names.length) {
                node = leafAfter(entry.getKey());
                place = 0;
            }
            return entry;
        }
    }
}
