package io.crossvenue.core.order;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/**
 * An order's fills, corrections or venues' words: a {@link GrowingList} that is also searched and summed in constant time,
 * so that the work on an order is linear in its fills. A list shares its index with the one that it extends. Any thread
 * may read it, but only the shard's may extend or search it. Short lists stay plain.
 */
public final class TradeList<T extends TradeList.Item> extends AbstractList<T> implements RandomAccess {
    private final List<T> items;
    private final long sizeChange;
    private final Index index;

    /** No two items of a list have both the same child and the same id. */
    public interface Item {
        String childId();

        String id();

        /** What it added to the size that the order traded. */
        default long sizeChange() {
            return 0;
        }
    }

    private record Key(String childId, String id) {}

    private static final class Index {
        /** Filled in only when a search needs it. */
        final Map<Key, Integer> places = new HashMap<>();

        int indexed;
        int longest;
    }

    private TradeList(List<T> items, long sizeChange, Index index) {
        this.items = items;
        this.sizeChange = sizeChange;
        this.index = index;
        index.longest = items.size();
    }

    static <T extends Item> List<T> of(List<T> list) {
        return list.size() < GrowingList.SHORT || list instanceof TradeList
                ? list
                : new TradeList<>(List.copyOf(list), sizeChange(list), new Index());
    }

    public static <T extends Item> List<T> plus(List<T> list, T item) {
        if (!(list instanceof TradeList<T> own)) {
            return of(GrowingList.plus(list, item));
        }
        // A list that has been extended before cannot lend its index a second time.
        Index index = own.size() == own.index.longest ? own.index : new Index();
        return new TradeList<>(GrowingList.plus(own.items, item), own.sizeChange + item.sizeChange(), index);
    }

    public static <T extends Item> @Nullable T find(List<T> list, String childId, String id) {
        if (list instanceof TradeList<T> own) {
            return own.find(new Key(childId, id));
        }
        for (int i = 0; i < list.size(); i++) {
            T item = list.get(i);
            if (item.id().equals(id) && item.childId().equals(childId)) {
                return item;
            }
        }
        return null;
    }

    /** The sum of the items'. */
    static long sizeChange(List<? extends Item> list) {
        if (list instanceof TradeList<?> own) {
            return own.sizeChange;
        }
        long sum = 0;
        for (int i = 0; i < list.size(); i++) {
            sum += list.get(i).sizeChange();
        }
        return sum;
    }

    @Override
    public T get(int place) {
        return items.get(place);
    }

    @Override
    public int size() {
        return items.size();
    }

    private @Nullable T find(Key key) {
        for (; index.indexed < size(); index.indexed++) {
            T item = get(index.indexed);
            index.places.put(new Key(item.childId(), item.id()), index.indexed);
        }
        int place = index.places.getOrDefault(key, size());
        return place < size() ? get(place) : null;
    }
}
