package io.crossvenue.core.order;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An order's fills, corrections or venues' words: an immutable list that can be extended and searched in constant time, so that the
 * work on an order is linear in its fills. A list shares its array and index with the one that it extends, and sees only
 * its own prefix of them. Any thread may read it, but only the shard's may extend or search it. Short lists stay plain.
 */
public final class TradeList<T extends TradeList.Item> extends AbstractList<T> implements RandomAccess {
    private static final int SHORT = 16;

    private final T[] items;
    private final int size;
    private final Shared shared;

    /** No two items of a list have both the same child and the same id. */
    public interface Item {
        String childId();

        String id();
    }

    private record Key(String childId, String id) {}

    private static final class Shared {
        /** Filled in only when a search needs it. */
        final Map<Key, Integer> places = new HashMap<>();

        int indexed;
        int longest;
    }

    private TradeList(T[] items, int size, Shared shared) {
        this.items = items;
        this.size = size;
        this.shared = shared;
        shared.longest = size;
    }

    static <T extends Item> List<T> of(List<T> list) {
        return list.size() < SHORT || list instanceof TradeList ? list : copyOf(list);
    }

    public static <T extends Item> List<T> plus(List<T> list, T item) {
        if (list.size() < SHORT) {
            return Stream.concat(list.stream(), Stream.of(item)).toList();
        }
        // A list that has been extended before cannot lend its array a second time.
        TradeList<T> own = list instanceof TradeList<T> last && last.size == last.shared.longest ? last : copyOf(list);
        T[] items = own.size < own.items.length ? own.items : Arrays.copyOf(own.items, 2 * own.size);
        items[own.size] = item;
        return new TradeList<>(items, own.size + 1, own.shared);
    }

    public static <T extends Item> @Nullable T find(List<T> list, String childId, String id) {
        if (list instanceof TradeList<T> own) {
            return own.find(new Key(childId, id));
        }
        for (T item : list) {
            if (item.id().equals(id) && item.childId().equals(childId)) {
                return item;
            }
        }
        return null;
    }

    @Override
    public T get(int place) {
        return items[Objects.checkIndex(place, size)];
    }

    @Override
    public int size() {
        return size;
    }

    private @Nullable T find(Key key) {
        for (; shared.indexed < size; shared.indexed++) {
            T item = items[shared.indexed];
            shared.places.put(new Key(item.childId(), item.id()), shared.indexed);
        }
        int place = shared.places.getOrDefault(key, size);
        return place < size ? items[place] : null;
    }

    @SuppressWarnings("unchecked") // The array never leaves this class.
    private static <T extends Item> TradeList<T> copyOf(List<T> list) {
        return new TradeList<>((T[]) list.toArray(new Item[0]), list.size(), new Shared());
    }
}
