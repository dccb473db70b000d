package io.crossvenue.core.market;

import io.crossvenue.core.market.OwnOrders.Own;
import io.crossvenue.core.order.Side;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Consumer;

/** What may yet fill of the desk's resting children on one contract, summed for each level. All prices are of YES. */
public final class OwnSizes {
    private static final Comparator<Sized> LARGEST_FIRST =
            Comparator.comparingLong(Sized::size).reversed().thenComparing(Sized::childId);

    private final Map<Key, PriceLevel> levels = new HashMap<>();
    private final Map<String, Sized> children = new HashMap<>();

    private record Key(String venue, int signedPrice) {
        Key(String venue, Side maker, int price) {
            this(venue, maker == Side.BUY ? price : -price);
        }
    }

    private record Sized(String childId, Key at, long size) {}

    private static final class PriceLevel {
        final NavigableSet<Sized> children = new TreeSet<>(LARGEST_FIRST);
        long total;
    }

    public void add(Own child, long size) {
        remove(child.id());
        put(new Sized(child.id(), new Key(child.venue(), child.side(), child.price()), size));
    }

    /** Does nothing for a child that is not here. */
    public void resize(String childId, long size) {
        Sized old = children.get(childId);
        if (old != null && old.size != size) {
            remove(childId);
            put(new Sized(childId, old.at, size));
        }
    }

    public void remove(String childId) {
        Sized old = children.remove(childId);
        if (old != null) {
            levels.computeIfPresent(old.at, (at, level) -> {
                level.children.remove(old);
                level.total -= old.size;
                return level.children.isEmpty() ? null : level;
            });
        }
    }

    public long total(String venue, Side maker, int price) {
        PriceLevel level = levels.get(new Key(venue, maker, price));
        return level == null ? 0 : level.total;
    }

    /** Gives the id of each child on the level that is larger than this size. */
    public void eachOver(String venue, Side maker, int price, long size, Consumer<String> childIds) {
        PriceLevel level = levels.get(new Key(venue, maker, price));
        if (level == null || level.total <= size) {
            return;
        }
        for (Sized child : level.children) {
            if (child.size <= size) {
                return;
            }
            childIds.accept(child.childId);
        }
    }

    private void put(Sized child) {
        children.put(child.childId, child);
        PriceLevel level = levels.computeIfAbsent(child.at, at -> new PriceLevel());
        level.children.add(child);
        level.total += child.size;
    }
}
